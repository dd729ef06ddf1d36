package org.geoquilt.cluster.dispatch;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.runtime.HeapGuard;

/** Reassembly: joins the batches that one task's replies bring in pieces. It serves one call. */
public final class BatchAssembler {
  private final List<byte[]> pieces = new ArrayList<>(0);
  private final HeapGuard guard = new HeapGuard();

  /** Returns the batches that are whole with this reply. Fails with 53200 if there is no room. */
  public List<byte[]> add(TaskReply reply) {
    if (reply.batches().isEmpty() || (pieces.isEmpty() && !reply.isContinued())) {
      return reply.batches();
    }
    pieces.add(reply.batches().getFirst());
    guard.took(pieces.getLast().length);
    if (reply.isContinued()) {
      return List.of();
    }
    HeapGuard.require(pieces.stream().mapToLong(piece -> piece.length).sum());
    List<byte[]> batches = new ArrayList<>(reply.batches());
    batches.set(0, Bytes.concat(pieces.toArray(byte[][]::new)));
    pieces.clear();
    return batches;
  }
}
