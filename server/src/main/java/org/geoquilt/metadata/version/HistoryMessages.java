package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.NamedSnapshot;
import org.geoquilt.catalog.Revision;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.ListChunking.Chunk;

/** A {@link History} as the chunks of {@code catalog.proto}, and back. */
final class HistoryMessages {
  /** A run ends once it has so many bytes. The last one is written again until it has. */
  private static final int RUN_BYTES = 8 << 10;

  private HistoryMessages() {}

  /**
   * Stores a history through a function that returns each new chunk's id. Unchanged runs are
   * shared.
   */
  static ChunkedEntry<History, Revision> store(
      History history, List<Chunk<Revision>> old, ToLongFunction<MessageLite> storeChunk) {
    Map<Revision, Chunk<Revision>> byFirst = new HashMap<>();
    old.forEach(run -> byFirst.put(run.elements().getFirst(), run));
    if (!old.isEmpty() && nextRun(old.getLast().elements()).getSerializedSize() < RUN_BYTES) {
      byFirst.remove(old.getLast().elements().getFirst());
    }
    List<Chunk<Revision>> runs = new ArrayList<>();
    List<Revision> rest = history.revisions();
    while (!rest.isEmpty()) {
      Chunk<Revision> run = byFirst.get(rest.getFirst());
      if (run == null
          || !run.elements()
              .equals(rest.subList(0, Math.min(rest.size(), run.elements().size())))) {
        int unshared =
            1
                + (int)
                    rest.stream()
                        .skip(1)
                        .limit(RUN_BYTES)
                        .takeWhile(revision -> !byFirst.containsKey(revision))
                        .count();
        CatalogProto.RevisionRun message = nextRun(rest.subList(0, unshared));
        run =
            new Chunk<>(
                storeChunk.applyAsLong(message),
                List.copyOf(rest.subList(0, message.getRevisionsCount())));
      }
      runs.add(run);
      rest = rest.subList(run.elements().size(), rest.size());
    }
    return new ChunkedEntry<>(storeChunk.applyAsLong(index(history, runs)), history, runs);
  }

  private static CatalogProto.HistoryIndex index(History history, List<Chunk<Revision>> runs) {
    CatalogProto.HistoryIndex.Builder index =
        CatalogProto.HistoryIndex.newBuilder()
            .setRetentionSeconds(history.retention().toSeconds())
            .setOldest(history.oldest())
            .setWholeSince(history.wholeSince())
            .addAllRevisionRuns(Lists.transform(runs, Chunk::id));
    for (NamedSnapshot named : history.snapshots()) {
      index
          .addSnapshotsBuilder()
          .setName(named.name())
          .setVersion(named.version())
          .setMayLackRelations(named.mayLackRelations())
          .setCreatedMicros(ChronoUnit.MICROS.between(Instant.EPOCH, named.createdAt()));
    }
    return index.build();
  }

  /** Returns a run of as many of the first revisions as fill one. */
  private static CatalogProto.RevisionRun nextRun(List<Revision> revisions) {
    CatalogProto.RevisionRun.Builder run = CatalogProto.RevisionRun.newBuilder();
    int bytes = 0;
    while (bytes < RUN_BYTES && run.getRevisionsCount() < revisions.size()) {
      CatalogProto.RevisionRun.Revision next = message(revisions.get(run.getRevisionsCount()));
      run.addRevisions(next);
      bytes += next.getSerializedSize();
    }
    return run.build();
  }

  private static CatalogProto.RevisionRun.Revision message(Revision revision) {
    CatalogProto.RevisionRun.Revision.Builder message =
        CatalogProto.RevisionRun.Revision.newBuilder()
            .setVersion(revision.version())
            .setOid(revision.oid())
            .setKeepsRows(revision.keepsRows());
    if (revision.last().isPresent()) {
      message.setLast(message(new Revision(0, 0, revision.last(), false)));
    }
    switch (revision.before().orElse(null)) {
      case Table table ->
          message
              .setTable(ChunkMessages.tableIndex(table, List.of()))
              .getTableBuilder()
              .getLogBuilder()
              .addAllChanges(ChangeMessages.run(table.log().changes()).getChangesList());
      case Schema schema -> message.setDefinition(ObjectMessages.definition(schema));
      case Sequence sequence -> message.setDefinition(ObjectMessages.definition(sequence));
      case UserFunction function -> message.setDefinition(ObjectMessages.definition(function));
      case Index index ->
          throw new IllegalArgumentException(index.name() + " is stored with its table");
      case null -> {}
    }
    return message.build();
  }

  static History history(CatalogProto.HistoryIndex index, List<Revision> revisions) {
    return new History(
        Duration.ofSeconds(index.getRetentionSeconds()),
        index.getOldest(),
        revisions,
        Lists.transform(
            index.getSnapshotsList(),
            named ->
                new NamedSnapshot(
                    named.getName(),
                    named.getVersion(),
                    Instant.EPOCH.plus(named.getCreatedMicros(), ChronoUnit.MICROS),
                    named.getMayLackRelations())),
        index.getWholeSince());
  }

  static List<Revision> revisions(CatalogProto.RevisionRun run) {
    return run.getRevisionsList().stream()
        .map(
            stored ->
                new Revision(
                    stored.getVersion(),
                    stored.getOid(),
                    before(stored),
                    stored.getKeepsRows(),
                    before(stored.getLast())))
        .toList();
  }

  private static Optional<CatalogObject> before(CatalogProto.RevisionRun.Revision stored) {
    return switch (stored.getBeforeCase()) {
      case TABLE ->
          Optional.of(
              ChunkMessages.table(
                  stored.getTable(),
                  Lists.transform(
                      stored.getTable().getLog().getChangesList(), ChangeMessages::change),
                  List.of()));
      case DEFINITION -> Optional.of(ObjectMessages.object(stored.getDefinition()));
      case BEFORE_NOT_SET -> Optional.empty();
    };
  }
}
