package org.geoquilt.node;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.replication.ChangeLogService;
import org.geoquilt.geometry.Box;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Lineage;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.store.SegmentDigests;
import org.geoquilt.storage.store.SegmentMigration;
import org.geoquilt.storage.store.SegmentStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens a worker's store, once it is known whose directory that is. It must come before {@link
 * Membership} writes the lineage file, which would vouch for whatever the directory holds.
 */
final class StoreRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(StoreRecovery.class);
  private static final String OR_DELETE =
      " Restore the coordinators' directories, or delete this one to join empty";

  private StoreRecovery() {}

  /** Throws if the directory and the connected node's catalog do not belong together. */
  static SegmentStore open(Node node) {
    Membership.requireContinuity(node);
    LineageFile lineage = node.directory().lineage();
    Volume segments = node.volume().resolve("segments");
    UUID cluster = node.retryUntilPresent(() -> Optional.of(node.catalog().cluster()));
    Snapshot latest = node.retryUntilPresent(() -> Optional.of(current(node.catalog())));
    AdoptionVote vote = new AdoptionVote(node, new SegmentDigests(segments, cluster));
    if (lineage.isLegacy()) {
      LOG.info("upgrading the segments of release 0.1 in {}", segments.path());
      node.retryUntil(
          () -> {
            node.catalog().members().relocate(node.name(), node.address().toString());
            return true;
          });
      new SegmentMigration(
              segments,
              cluster,
              expectations(
                  latest,
                  node.retryUntilPresent(() -> Optional.of(node.catalog().upgradedParts()))))
          .run();
    }
    vote.open();
    if (lineage.isLegacy()) {
      vote.hold(latest);
    }
    SegmentStore store = node.own(SegmentStore.open(segments, cluster));
    boolean remembers = !lineage.read().isEmpty();
    node.retryUntil(
        () -> {
          requireKnown(node, store, remembers);
          return true;
        });
    if (!remembers && store.unreadable() > 0) {
      LOG.error(
          "no lineage file says whose directory this is, so no segment of release 0.1 was adopted. If it is this cluster's, create {} and restart",
          lineage.voucher(cluster));
    }
    store.setAsideStrays(latest.listedParts());
    node.retryUntil(
        () -> {
          followCatalog(node, store);
          return true;
        });
    vote.answerFor(store);
    // A store forgets its promises when it stops, but none was for a version still to come.
    store.promise(latest.version());
    return store;
  }

  private static void followCatalog(Node node, SegmentStore store) {
    try {
      store.layers().follow(new ChangeLogService(node.catalog(), node.client()));
    } catch (IllegalStateException e) {
      throw new IllegalStateException(e.getMessage() + ". " + Lineage.REMEDY, e);
    }
  }

  private static Snapshot current(Catalog catalog) {
    try (SnapshotPin pin = catalog.pin()) {
      return pin.snapshot();
    }
  }

  private static Map<Long, SegmentMigration.Expectation> expectations(
      Snapshot snapshot, List<Part> upgraded) {
    Map<Long, Part> byId = Maps.uniqueIndex(upgraded, Part::id);
    Map<Long, SegmentMigration.Expectation> parts = new HashMap<>();
    for (Table table : snapshot.tables()) {
      for (Part part :
          table
              .log()
              .listedParts()
              .flatMap(listed -> Stream.ofNullable(byId.get(listed.id())))
              .toList()) {
        List<SegmentSchema> schemas =
            part.tombstones() ? List.of(SegmentSchema.TOMBSTONES) : schemasOf(table);
        Box extent = part.tombstones() ? Box.EVERYWHERE : part.geometry().extent();
        parts.put(
            part.id(),
            new SegmentMigration.Expectation(schemas, part.footprint(), part.rows(), extent));
      }
    }
    return parts;
  }

  /** Returns the table's schema before each column was added, and its present one. */
  private static List<SegmentSchema> schemasOf(Table table) {
    return Stream.concat(
            table.log().addedColumns().stream().map(AddedColumn::position),
            Stream.of(table.columns().size()))
        .map(width -> SegmentSchema.of(table.columns().subList(0, width)))
        .toList();
  }

  /**
   * The remembered lineage may have been deleted, and is seconds old at best, so the rows testify
   * too. A catalog that never knew them would have them deleted.
   */
  private static void requireKnown(Node node, SegmentStore store, boolean remembers) {
    OptionalLong newestPart = store.newestPart();
    if (store.bytes() == 0) {
      checkState(
          remembers || !store.hasForeignSegments(),
          "this worker holds the rows of another cluster, and has never joined this one.%s",
          OR_DELETE);
      return;
    }
    checkState(
        remembers || node.catalog().members().named(node.name()).isPresent(),
        "this worker holds rows, but has never joined this cluster.%s",
        OR_DELETE);
    checkState(
        newestPart.isEmpty() || node.catalog().hasIssued(newestPart.getAsLong()),
        "the catalog went back to before this worker's newest rows. %s",
        Lineage.REMEDY);
  }
}
