package org.geoquilt.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.CatalogMigration;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.CatalogChange;
import org.geoquilt.metadata.version.NamespaceUpgrade;
import org.geoquilt.metadata.version.SerialUpgrade;
import org.geoquilt.metadata.version.UpgradedParts;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.version.VersionWriter;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/** Creates an empty catalog if there is none, and migrates one of an earlier release. */
record CatalogCreation(Catalog catalog, CatalogEntries entries, VersionReader versions) {
  void run() {
    new CatalogMigration(entries).run(this::upgradeNamespace);
    CatalogEntries.retryUntil(() -> catalog.lineage().isPresent() || entries.apply(firstEntries()));
  }

  /** This makes a version, so it first notes a start, as {@link Lineage.Start} requires. */
  private void upgradeNamespace() {
    if (NamespaceUpgrade.isNeededFor(catalog.latest())) {
      UpgradedParts.write(entries, catalog.latest());
      CatalogEntries.retryUntil(
          () -> CoordinatorStarts.tryToAdd(entries, versions.readHead(), List.of()));
      try (Lease lease = catalog.openWrite()) {
        catalog.update(
            lease,
            base ->
                new CatalogChange(
                    NamespaceUpgrade.isNeededFor(base)
                        ? NamespaceUpgrade.apply(base, new SerialUpgrade(entries, catalog::newId))
                        : base,
                    List.of(),
                    true));
      }
    }
  }

  private static List<StoreOperation> firstEntries() {
    List<StoreOperation> operations = new ArrayList<>();
    CatalogProto.Identity identity =
        CatalogProto.Identity.newBuilder().setCluster(UUID.randomUUID().toString()).build();
    operations.add(
        new StoreOperation.Create(CatalogEntries.TOP, CatalogEntries.encode(identity), false));
    CatalogEntries.DIRECTORIES.forEach(
        path -> operations.add(new StoreOperation.Create(path, CatalogEntries.NO_DATA, false)));
    operations.add(
        new StoreOperation.Create(
            CatalogEntries.IDS, CatalogEntries.encode(CatalogEntries.scalar(1)), false));
    VersionWriter first = new VersionWriter();
    operations.add(
        new StoreOperation.Create(CatalogEntries.HEAD, CatalogEntries.encode(first.root()), false));
    operations.addAll(first.operations());
    return operations;
  }
}
