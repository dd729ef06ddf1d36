package org.geoquilt.metadata;

import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.ForcedRecoveries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.CatalogVersion;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.storage.layer.CatalogView;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.Timelines;
import org.geoquilt.storage.layer.VersionSpan;

/** Answers a worker's questions about the catalog's timelines and the tables' change logs. */
final class CatalogHistory implements CatalogView {
  private final CatalogEntries entries;
  private final VersionReader versions;

  CatalogHistory(CatalogEntries entries, VersionReader versions) {
    this.entries = entries;
    this.versions = versions;
  }

  @Override
  public Timelines timelines(long version) {
    // In this order: a start or a recovery that is not listed comes at this version or a later one.
    long head = headFrom(version).getVersion();
    CatalogProto.Identity identity =
        entries.value(CatalogEntries.TOP, CatalogProto.Identity.parser()).orElseThrow();
    return new Timelines(
        CatalogClone.identity(identity.getCluster(), entries),
        ForcedRecoveries.forks(identity),
        head,
        CoordinatorStarts.read(entries).stream()
            .map(start -> new Timelines.Start(start.number(), start.token(), start.version()))
            .toList());
  }

  /**
   * The head. If this node's coordinator has yet to hear of the version, it is brought up to date.
   */
  private CatalogProto.Root headFrom(long version) {
    CatalogProto.Root head = versions.readHead().value();
    if (head.getVersion() >= version) {
      return head;
    }
    WriteMark.make(entries);
    return versions.readHead().value();
  }

  @Override
  public Optional<ChangeLog> changes(VersionSpan wanted, long snapshot) {
    Function<CatalogVersion, Optional<ChangeLog>> logIn =
        version -> logWith(wanted, version.snapshot());
    return versions
        .newest()
        .flatMap(logIn)
        .filter(log -> snapshot == 0 || log.base() <= wanted.from())
        .or(
            () -> {
              CatalogVersion head = versions.load(headFrom(Math.max(snapshot, wanted.through())));
              return (snapshot == 0 ? Optional.of(head) : versions.read(snapshot))
                  .flatMap(logIn)
                  .or(() -> logIn.apply(head));
            })
        .map(log -> log.abridgedAfter(wanted.from()));
  }

  /** A truncated storage has several logs, of which the oldest that reaches far enough is meant. */
  private static Optional<ChangeLog> logWith(VersionSpan wanted, Snapshot snapshot) {
    Optional<ChangeLog> live = snapshot.table(wanted.storage()).map(Table::log);
    Stream<ChangeLog> retired =
        live.filter(log -> log.floor() <= wanted.from()).isPresent()
            ? Stream.empty()
            : snapshot.history().logs().stream();
    return Stream.concat(retired, live.stream())
        .filter(log -> log.storage() == wanted.storage() && log.version() >= wanted.through())
        .findFirst();
  }
}
