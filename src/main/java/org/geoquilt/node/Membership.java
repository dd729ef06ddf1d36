package org.geoquilt.node;

import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.geoquilt.catalog.Catalog;
import org.geoquilt.catalog.Lineage;
import org.geoquilt.catalog.Member;
import org.geoquilt.catalog.Registration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node listed as up through lost sessions, or as sick, and stops it when it no longer
 * belongs.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  private static final Duration UPKEEP_PAUSE = Duration.ofMillis(500);

  /** Rare enough that a thousand idle workers cost the catalog little. */
  private static final Duration LINEAGE_PAUSE = Duration.ofSeconds(10);

  private final Node node;
  private final Catalog catalog;
  private Lineage seen;

  /**
   * Throws if the catalog is not the one that the connected node's directory knew.
   *
   * @param newestPart of those whose rows it stores
   */
  Membership(Node node, OptionalLong newestPart) {
    this.node = node;
    catalog = node.catalog();
    seen = node.directory().lineage().read().orElse(null);
    node.persevere(
        () -> {
          Optional.ofNullable(seen)
              .flatMap(earlier -> catalog.lineage().flatMap(now -> now.conflictWith(earlier)))
              .or(() -> conflictWithRows(newestPart))
              .or(this::follow)
              .ifPresent(Membership::refuse);
          return true;
        });
  }

  /**
   * The remembered lineage may have been deleted, and is seconds old at best, so the rows testify
   * too. A catalog that never knew them would have them deleted, or take them for other parts'
   * rows.
   */
  private Optional<String> conflictWithRows(OptionalLong newestPart) {
    if (newestPart.isEmpty()) {
      return Optional.empty();
    } else if (seen == null && catalog.members().named(node.name()).isEmpty()) {
      return Optional.of(
          "this worker holds rows, but has never joined this cluster. Restore the coordinators'"
              + " directories, or delete this one to join empty");
    } else if (!catalog.hasIssued(newestPart.getAsLong())) {
      return Optional.of(
          "the catalog went back to before this worker's newest rows. " + Lineage.REMEDY);
    }
    return Optional.empty();
  }

  private static void refuse(String conflict) {
    throw new IllegalStateException(conflict);
  }

  /** Tells the others that the node serves. Start its services first. */
  void join(Member.Role role, long incarnation) {
    NodeOptions options = node.options();
    Registration self =
        new Registration(
            options.name(), role, options.advertised().toString(), options.host(), incarnation);
    node.persevere(
        () -> {
          catalog.members().join(self);
          return true;
        });
    node.repeat("stay in the cluster", UPKEEP_PAUSE, () -> stay(self));
    node.repeat("follow the catalog", LINEAGE_PAUSE, this::verify);
    node.directory().report(NodeStatus.SERVING);
  }

  private void stay(Registration self) {
    if (catalog.members().mayBeShownAsDown() && verify()) {
      LOG.info("{} lost its session with the catalog, and joins again", self.name());
      if (!catalog.members().rejoin(self)) {
        node.fail("another process has joined the cluster as " + self.name());
      }
    }
    catalog.members().reportSickness(self.name(), node.sickness());
    catalog.maintain();
  }

  private boolean verify() {
    Optional<String> conflict = follow();
    conflict.ifPresent(node::fail);
    return conflict.isEmpty();
  }

  /** Remembers how far the catalog has come, or says what is wrong with it. */
  private synchronized Optional<String> follow() {
    Lineage now = catalog.lineage().orElse(null);
    if (now == null) {
      return Optional.of("the catalog is gone");
    }
    Optional<String> conflict = seen == null ? Optional.empty() : now.conflictWith(seen);
    if (conflict.isEmpty() && !now.equals(seen)) {
      if (seen != null && seen.recoveries() != now.recoveries()) {
        catalog.forgetWhatWasSeen();
      }
      node.directory().lineage().write(now);
      seen = now;
    }
    return conflict;
  }
}
