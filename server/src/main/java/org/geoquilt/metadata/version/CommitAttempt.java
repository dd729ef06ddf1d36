package org.geoquilt.metadata.version;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * A compare-and-set that survives a lost answer: one attempt to put a version after the head, and
 * to learn for certain whether it is there.
 *
 * <p>When the answer is lost, the very same transaction is sent again. At most one copy can apply,
 * and once one has been refused no other can, because none of its conditions ever comes true again.
 * The root that then stands under the version's number says who wrote it.
 */
public final class CommitAttempt {
  private static final int MAX_SENDS = 10;

  private final CatalogEntries entries;
  private final VersionReader versions;
  private final VersionWriter writer;
  private final EarlyChunks early;
  private final List<StoreOperation> operations = new ArrayList<>();

  public CommitAttempt(
      CatalogEntries entries,
      VersionReader versions,
      CatalogEntries.Read<CatalogProto.Root> head,
      CatalogChange change) {
    this.entries = entries;
    this.versions = versions;
    var base = versions.load(head.value());
    DefinitionQuota.check(base.snapshot(), change);
    writer = new VersionWriter(base, change);
    operations.add(
        new StoreOperation.Replace(
            CatalogEntries.HEAD, CatalogEntries.encode(writer.root()), head.revision()));
    for (Member member : change.reliedOn()) {
      operations.add(
          new StoreOperation.Check(
              CatalogEntries.path(CatalogEntries.MEMBERS, member.name()), member.revision()));
    }
    early = new EarlyChunks(entries, version(), writer.operations());
    operations.addAll(early.rest());
  }

  public long version() {
    return writer.version().number();
  }

  /** Returns what it makes the head. */
  public CatalogProto.Root root() {
    return writer.root();
  }

  /** The new snapshot, or nothing if it was refused; 08007 if there is no telling. */
  public Optional<Snapshot> send(Lease lease, List<StoreOperation> alongside) {
    return send(lease::noteLostCommit, alongside);
  }

  /** Does the same, and tells the listener if an answer was lost and the commit was not made. */
  public Optional<Snapshot> send(Runnable ifLost, List<StoreOperation> alongside) {
    operations.addAll(alongside);
    MetadataStore.Outcome outcome;
    try {
      early.write();
      outcome = entries.store().apply(operations);
    } catch (SqlException notSent) {
      early.discard();
      throw notSent;
    }
    boolean applied =
        switch (outcome) {
          case APPLIED -> true;
          case REFUSED -> false;
          case UNKNOWN -> resolve();
        };
    if (!applied) {
      if (outcome == MetadataStore.Outcome.UNKNOWN) {
        ifLost.run();
      }
      early.discard();
      return Optional.empty();
    }
    versions.remember(writer.version());
    return Optional.of(writer.version().snapshot());
  }

  private boolean resolve() {
    try {
      for (int sent = 1; sent < MAX_SENDS; sent++) {
        MetadataStore.Outcome outcome = entries.store().apply(operations);
        if (outcome != MetadataStore.Outcome.UNKNOWN) {
          return outcome == MetadataStore.Outcome.APPLIED || wasAppliedEarlier();
        }
      }
    } catch (SqlException e) {
      throw unknown(e);
    }
    throw unknown(null);
  }

  private boolean wasAppliedEarlier() {
    return versions.head().value().getVersion() >= version()
        && versions.root(version()).orElseThrow(VersionReader::forgotten).getAuthor()
            == writer.root().getAuthor();
  }

  public static SqlException unknown(Throwable cause) {
    return new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "the connection to the catalog was lost during the commit, which may have succeeded",
        "Look for the load in system.loads, or send it again under the same geoquilt.load_label.",
        cause);
  }
}
