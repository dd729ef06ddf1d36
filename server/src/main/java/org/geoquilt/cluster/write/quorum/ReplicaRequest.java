package org.geoquilt.cluster.write.quorum;

import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.write.PartSorter;
import org.geoquilt.storage.write.Spool;

/** One thing that a load asks of one worker. */
public sealed interface ReplicaRequest {
  String worker();

  /** Sync the segment of a staged part for some ranges. */
  sealed interface Shipment extends ReplicaRequest {
    long part();

    KeyRanges ranges();
  }

  /** From the bytes that the gateway sends. */
  record Ship(String worker, PartSorter sorter, KeyRanges ranges) implements Shipment {
    @Override
    public long part() {
      return sorter.part();
    }

    Segment segment() {
      return new Segment(part(), ranges);
    }
  }

  /** Names the bytes of a shipment. Mirrors hold the same keys, and so get the same segment. */
  record Segment(long part, KeyRanges ranges) {}

  /** From these spools. */
  record Assemble(String worker, PartIdentity identity, KeyRanges ranges, List<Spool> spools)
      implements Shipment {
    @Override
    public long part() {
      return identity.id();
    }
  }

  /** From what the worker has itself, and else from these peers. */
  record Copy(String worker, PartRef ref, KeyRanges ranges, List<String> peers)
      implements Shipment {
    @Override
    public long part() {
      return ref.id();
    }
  }

  /** Say at which keys the rows of all these logs are held. */
  record Probe(String worker, List<ChangeLog> logs) implements ReplicaRequest {}

  /** How a request ended. */
  sealed interface Report {
    ReplicaRequest request();
  }

  /** It was done by the disk of this incarnation, which has these keys. */
  record Done(ReplicaRequest request, long incarnation, KeyRanges keys) implements Report {}

  /** The worker is well, but could not get a spool. */
  record SpoolLost(Assemble request, Spool.Loss loss) implements Report {}

  record Failed(ReplicaRequest request, SqlException error) implements Report {}
}
