package org.geoquilt.cluster.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.rpc.PeerRoutes;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.storage.store.SegmentShelf;

/** Another worker's files, for one salvage. A peer that fails is not waited for again. */
final class PeerShelf implements SegmentShelf {
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private final PeerRoutes routes;
  private final String peer;
  private final BooleanSupplier reachable;
  private boolean failed;

  PeerShelf(PeerRoutes routes, String peer, BooleanSupplier reachable) {
    this.routes = routes;
    this.peer = peer;
    this.reachable = reachable;
  }

  @Override
  public Map<String, Long> files(long part) throws IOException {
    return ask(SegmentProtocol.FILES, new SegmentProtocol.FilesOf(part)).sizes();
  }

  @Override
  public byte[] read(String file, long position, int length) throws IOException {
    byte[] bytes =
        ask(SegmentProtocol.READ, new SegmentProtocol.FileExtent(file, position, length)).bytes();
    if (bytes.length != length) {
      throw new IOException(peer + " cannot read " + file);
    }
    return bytes;
  }

  private <Q, A> A ask(RpcMethod.Unary<Q, A> method, Q question) throws IOException {
    if (failed || !reachable.getAsBoolean()) {
      throw new IOException(peer + " is out of reach");
    }
    try {
      return routes.ask(peer, method, question, LIMIT);
    } catch (RpcException | SqlException e) {
      failed = true;
      throw new IOException(peer + ": " + e.getMessage(), e);
    }
  }
}
