package org.geoquilt.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.catalog.Lineage.Start;
import org.geoquilt.catalog.ledger.Step;
import org.geoquilt.catalog.proto.CatalogProto;

/** The catalog's list of its coordinators' latest {@linkplain Start starts}. */
final class Starts {
  private static final String PATH = Entries.escapedPath(Entries.NOTES, "starts");

  /** A node that was away for more of them than this has only the version to go by. */
  private static final int KEPT = 64;

  private Starts() {}

  static List<Start> read(Entries entries) {
    return listed(entries.read(PATH, CatalogProto.Starts.parser()));
  }

  private static List<Start> listed(Optional<Entries.Read<CatalogProto.Starts>> stored) {
    return stored.isEmpty()
        ? List.of(Start.CREATION)
        : stored.get().value().getStartsList().stream()
            .map(start -> new Start(start.getNumber(), start.getToken(), start.getVersion()))
            .toList();
  }

  /** Adds one, unless another start or another version comes first. */
  static boolean tryToAdd(Entries entries, Entries.Read<CatalogProto.Root> head) {
    Optional<Entries.Read<CatalogProto.Starts>> stored =
        entries.read(PATH, CatalogProto.Starts.parser());
    List<Start> starts = new ArrayList<>(listed(stored));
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
    byte[] data = Entries.encode(latest.build());
    Step write =
        stored.isPresent()
            ? new Step.Replace(PATH, data, stored.get().revision())
            : new Step.Create(PATH, data, false);
    return entries.apply(List.of(new Step.Check(Entries.HEAD, head.revision()), write));
  }
}
