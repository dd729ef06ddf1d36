package org.geoquilt.cluster.write;

import java.util.List;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.store.PartRef;
import org.geoquilt.storage.write.PartSorter;

/** One thing that a load asks of one worker. */
sealed interface ReplicaRequest {
  String worker();

  /** Sync the segment of a staged part for these ranges. */
  record Ship(String worker, PartSorter sorter, KeyRanges ranges) implements ReplicaRequest {}

  /** Say at which keys all these parts are held. */
  record Probe(String worker, List<PartRef> parts) implements ReplicaRequest {}

  /** How a request ended. */
  sealed interface Report {
    ReplicaRequest request();
  }

  /** It was done by the disk of this incarnation, which has these keys. */
  record Done(ReplicaRequest request, long incarnation, KeyRanges keys) implements Report {}

  record Failed(ReplicaRequest request, SqlException error) implements Report {}
}
