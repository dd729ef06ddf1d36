package org.geoquilt.storage;

import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Whose rows a segment holds. The id alone does not say: every cluster counts from 1, and a catalog
 * that was restored from old disks gives ids out again.
 *
 * @param nonce drawn by the load that made the part, and kept in the catalog too
 */
public record PartIdentity(UUID cluster, long id, long nonce) {
  /** For the stores of rehearsals and benchmarks, which no catalog lists. */
  public static final UUID NO_CLUSTER = new UUID(0, 0);

  public static PartIdentity draw(UUID cluster, long id) {
    return new PartIdentity(cluster, id, ThreadLocalRandom.current().nextLong());
  }

  public static PartIdentity outsideAnyCluster(long id) {
    return new PartIdentity(NO_CLUSTER, id, 0);
  }
}
