package org.geoquilt.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.metadata.Lineage.Start;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/** The catalog's list of its coordinators' latest {@linkplain Start starts}. */
public final class CoordinatorStarts {
  static final String PATH = CatalogEntries.escapedPath(CatalogEntries.NOTES, "starts");

  /** A node that was away for more of them than this has only the version to go by. */
  private static final int KEPT = 64;

  private CoordinatorStarts() {}

  public static List<Start> read(CatalogEntries entries) {
    return listed(entries.value(PATH, CatalogProto.Starts.parser()));
  }

  static List<Start> listed(Optional<CatalogProto.Starts> stored) {
    return stored.isEmpty()
        ? List.of(Start.CREATION)
        : stored.get().getStartsList().stream()
            .map(start -> new Start(start.getNumber(), start.getToken(), start.getVersion()))
            .toList();
  }

  /** Adds one, unless another start or another version comes first. */
  static boolean tryToAdd(
      CatalogEntries entries,
      CatalogEntries.Read<CatalogProto.Root> head,
      List<StoreOperation> alongside) {
    Optional<CatalogEntries.Read<CatalogProto.Starts>> stored =
        entries.read(PATH, CatalogProto.Starts.parser());
    List<Start> starts = new ArrayList<>(listed(stored.map(CatalogEntries.Read::value)));
    long token = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    starts.add(new Start(starts.getLast().number() + 1, token, head.value().getVersion()));
    CatalogProto.Starts.Builder latest = CatalogProto.Starts.newBuilder();
    for (Start start : starts.subList(Math.max(0, starts.size() - KEPT), starts.size())) {
      latest
          .addStartsBuilder()
          .setNumber(start.number())
          .setToken(start.token())
          .setVersion(start.version());
    }
    byte[] data = CatalogEntries.encode(latest.build());
    StoreOperation write =
        stored.isPresent()
            ? new StoreOperation.Replace(PATH, data, stored.get().revision())
            : new StoreOperation.Create(PATH, data, false);
    List<StoreOperation> operations = new ArrayList<>(alongside);
    operations.add(new StoreOperation.Check(CatalogEntries.HEAD, head.revision()));
    operations.add(write);
    return entries.apply(operations);
  }
}
