package org.geoquilt.metadata;

import com.google.protobuf.Parser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;

/**
 * All that a commit of loads needs of the catalog, read in one round trip. The head is read first.
 * Whoever revokes the token or records a label rewrites the head too, so a commit that follows this
 * very head knows that both are still as they were read.
 */
public final class CommitState {
  /** The note by which the controller asks loads to let it go first. */
  public static final String PRIORITY_NOTE = "claimed-right-of-way";

  private static final String PRIORITY =
      CatalogEntries.escapedPath(CatalogEntries.NOTES, PRIORITY_NOTE);

  private static final List<String> PATHS =
      List.of(
          CatalogEntries.HEAD,
          CommitFence.PATH,
          CatalogEntries.IDS,
          CatalogSpace.CROWDED,
          PRIORITY);

  private final Map<String, Optional<MetadataStore.Entry>> stored = new HashMap<>();
  private final CatalogEntries.Read<CatalogProto.Root> head;
  private final Snapshot snapshot;
  private final LabelLookup labels;

  CommitState(
      CatalogEntries entries, VersionReader versions, LoadRecords loads, List<String> wanted) {
    long seen = versions.highestSeen();
    labels = loads.lookUp(wanted, paths -> readBefore(paths, entries.store()));
    head =
        VersionReader.notBefore(
            seen,
            decode(CatalogEntries.HEAD, CatalogProto.Root.parser())
                .orElseThrow(VersionReader::noCatalog));
    snapshot = versions.load(head.value()).snapshot();
  }

  private List<Optional<MetadataStore.Entry>> readBefore(List<String> others, MetadataStore store) {
    List<String> paths = new ArrayList<>(PATHS);
    paths.addAll(others);
    List<Optional<MetadataStore.Entry>> read = store.readAll(paths);
    for (int at = 0; at < PATHS.size(); at++) {
      stored.put(PATHS.get(at), read.get(at));
    }
    return read.subList(PATHS.size(), read.size());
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
    return decode(CatalogEntries.IDS, CatalogProto.Scalar.parser()).orElseThrow();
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

  public boolean isPriorityClaimed() {
    return number(PRIORITY) > 0;
  }

  /** Whether no id has been handed out after those of this lease. */
  public boolean endsWith(Lease lease) {
    return lease.endOfIds() == counter().value().getValue();
  }
}
