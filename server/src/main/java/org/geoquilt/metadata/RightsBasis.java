package org.geoquilt.metadata;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.version.CatalogVersion;
import org.geoquilt.metadata.version.VersionReader;

/**
 * Optimistic validation of rights: the state of the catalog by which a gateway has checked a load's
 * rights without asking for a later one. The load commits only if no definition and no user has
 * changed since, which its commit's transaction decides. That saves the load a round trip.
 *
 * @param version that of the definitions
 * @param users the stamp of the {@link UserStore}
 */
public record RightsBasis(long version, String users) {
  /**
   * A change makes the loads in flight start again. So while changes are frequent, rights are not
   * presumed: until so many versions have followed the last definition.
   */
  public static final int SETTLING_VERSIONS = 64;

  /** They are not presumed either for this long after a change of users, which has no version. */
  static final Duration SETTLING_TIME = Duration.ofSeconds(5);

  static Optional<RightsBasis> of(
      VersionReader versions, UserStore users, Consumer<Snapshot> check) {
    // The stamp is taken first, so that a check by later users cannot pass for one by these.
    Optional<String> stamp = users.stampOlderThan(SETTLING_TIME);
    CatalogVersion newest = versions.newest().orElse(null);
    if (stamp.isEmpty()
        || newest == null
        || newest.root().getVersion() - newest.root().getDefinedAt() < SETTLING_VERSIONS) {
      return Optional.empty();
    }
    check.accept(newest.snapshot());
    return Optional.of(new RightsBasis(newest.root().getVersion(), stamp.get()));
  }
}
