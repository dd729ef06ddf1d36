package org.geoquilt.metadata;

import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.CommitPriority;
import org.geoquilt.metadata.label.LabelLookup;
import org.geoquilt.metadata.label.LoadRecords;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * All that a commit of loads needs of the catalog, read in one round trip. The head is read first.
 * Whoever revokes the token or records a label rewrites the head too, so a commit that follows this
 * very head knows that both are still as they were read. A committer can so bring a state past its
 * own commits without reading again; see {@link #after}.
 */
public final class CommitState {
  private static final List<String> PATHS =
      List.of(
          CatalogEntries.HEAD,
          CommitFence.PATH,
          CatalogEntries.IDS,
          CatalogSpace.CROWDED,
          CommitPriority.PATH,
          UserStore.STAMP);

  /**
   * All that one commit has changed of a state.
   *
   * @param counter is empty if the commit took no ids, and so does not know the counter
   * @param labels those of its loads
   */
  public record Step(
      CatalogEntries.Read<CatalogProto.Root> followed,
      CatalogEntries.Read<CatalogProto.Root> head,
      Snapshot snapshot,
      Optional<CatalogEntries.Read<CatalogProto.Scalar>> counter,
      List<String> labels) {}

  private final Map<String, Optional<MetadataStore.Entry>> stored;
  private final CatalogEntries.Read<CatalogProto.Root> head;
  private final CatalogEntries.Read<CatalogProto.Scalar> counter;
  private final Snapshot snapshot;
  private final LabelLookup labels;

  /** Whether any of the tickets that it was read for has a {@link RightsBasis}. */
  private final boolean presumesRights;

  CommitState(
      CatalogEntries entries,
      VersionReader versions,
      LoadRecords loads,
      List<String> wanted,
      List<CommitFence.Ticket> tickets) {
    stored = new HashMap<>();
    presumesRights = tickets.stream().anyMatch(ticket -> ticket.rights().isPresent());
    List<String> own =
        Stream.concat(PATHS.stream(), tickets.stream().map(CommitState::pathOfSeen).distinct())
            .toList();
    long seen = versions.highestSeen();
    labels = loads.lookUp(wanted, paths -> readBefore(own, paths, entries.store()));
    head =
        VersionReader.notBefore(
            seen,
            decode(CatalogEntries.HEAD, CatalogProto.Root.parser())
                .orElseThrow(VersionReader::noCatalog));
    snapshot = versions.load(head.value()).snapshot();
    counter = decode(CatalogEntries.IDS, CatalogProto.Scalar.parser()).orElseThrow();
  }

  private CommitState(CommitState before, Step step, LabelLookup labels) {
    stored = before.stored;
    presumesRights = before.presumesRights;
    head = step.head();
    counter = step.counter().orElse(before.counter);
    snapshot = step.snapshot();
    this.labels = labels;
  }

  /**
   * Returns the state after a commit of this node's. It returns this one unchanged if the commit
   * has followed another head, or has recorded a label or a producer that this one has looked up.
   */
  public CommitState after(Step step) {
    return head.equals(step.followed()) && step.labels().stream().noneMatch(labels::isChangedBy)
        ? new CommitState(this, step, labels)
        : this;
  }

  /** Returns the same state, which has looked up no label. */
  public CommitState withoutLabels() {
    Step none = new Step(head, head, snapshot, Optional.empty(), List.of());
    return new CommitState(this, none, labels.emptied());
  }

  private List<Optional<MetadataStore.Entry>> readBefore(
      List<String> own, List<String> others, MetadataStore store) {
    List<String> paths = new ArrayList<>(own);
    paths.addAll(others);
    List<Optional<MetadataStore.Entry>> read = store.readAll(paths);
    for (int at = 0; at < own.size(); at++) {
      stored.put(own.get(at), read.get(at));
    }
    return read.subList(own.size(), read.size());
  }

  private static String pathOfSeen(CommitFence.Ticket ticket) {
    return CatalogEntries.path(CatalogEntries.VERSIONS, ticket.after());
  }

  private <T> Optional<CatalogEntries.Read<T>> decode(String path, Parser<T> type) {
    return stored.get(path).map(entry -> CatalogEntries.decode(path, entry, type));
  }

  private long number(String path) {
    return decode(path, CatalogProto.Scalar.parser())
        .map(read -> read.value().getValue())
        .orElse(0L);
  }

  CatalogEntries.Read<CatalogProto.Root> head() {
    return head;
  }

  CatalogEntries.Read<CatalogProto.Scalar> counter() {
    return counter;
  }

  boolean isCrowded() {
    return stored.get(CatalogSpace.CROWDED).isPresent();
  }

  public Snapshot snapshot() {
    return snapshot;
  }

  public LabelLookup labels() {
    return labels;
  }

  /** Returns the token of the {@link CommitFence}. */
  public long token() {
    return number(CommitFence.PATH);
  }

  /**
   * Whether the head comes after all that the sender of one of its tickets has read. Servers take
   * clients for a moment before a forced recovery is recorded, so the timeline alone cannot tell.
   */
  public boolean follows(CommitFence.Ticket ticket) {
    return seemsToFollow(ticket)
        && (ticket.author() == 0
            || decode(pathOfSeen(ticket), CatalogProto.Root.parser())
                .map(stored -> stored.value().getAuthor() == ticket.author())
                .orElse(true));
  }

  /** Says the same by the numbers alone, and so also of a ticket that it was not read for. */
  public boolean seemsToFollow(CommitFence.Ticket ticket) {
    return ticket.timeline() == snapshot.timeline() && ticket.after() <= snapshot.version();
  }

  /** Whether the rights that the ticket's sender has presumed, if any, are those of this state. */
  public boolean upholdsRights(CommitFence.Ticket ticket) {
    Optional<String> users = stored.get(UserStore.STAMP).map(UserStore::stampIn);
    return ticket.rights().stream()
        .allMatch(
            basis ->
                head.value().getDefinedAt() <= basis.version()
                    && users.equals(Optional.of(basis.users())));
  }

  /** Users change without a new head, so a commit that relies on them needs a step of its own. */
  Optional<StoreOperation> checkOfUsers() {
    return stored
        .get(UserStore.STAMP)
        .filter(_ -> presumesRights)
        .map(stamp -> new StoreOperation.Check(UserStore.STAMP, stamp.revision()));
  }

  public boolean isPriorityClaimed() {
    return number(CommitPriority.PATH) > 0;
  }

  /** Whether no id has been handed out after those of this lease. */
  public boolean endsWith(Lease lease) {
    return lease.endOfIds() == counter().value().getValue();
  }
}
