package org.geoquilt.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.catalog.Lineage.Start;
import org.geoquilt.catalog.ledger.Step;

/** The catalog's list of its coordinators' latest {@linkplain Start starts}. */
record Starts(List<Start> latest) {
  private static final String PATH = Entries.escapedPath(Entries.NOTES, "starts");

  /** A node that was away for more of them than this has only the version to go by. */
  private static final int KEPT = 64;

  static List<Start> read(Entries entries) {
    return listed(entries.read(PATH, Starts.class));
  }

  private static List<Start> listed(Optional<Entries.Read<Starts>> stored) {
    return stored.map(read -> read.value().latest).orElse(List.of(Start.CREATION));
  }

  /** Adds one, unless another start or another version comes first. */
  static boolean tryToAdd(Entries entries, Entries.Read<Stored.Root> head) {
    Optional<Entries.Read<Starts>> stored = entries.read(PATH, Starts.class);
    List<Start> starts = new ArrayList<>(listed(stored));
    long token = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    starts.add(new Start(starts.getLast().number() + 1, token, head.value().version()));
    byte[] data =
        Entries.encode(
            new Starts(starts.subList(Math.max(0, starts.size() - KEPT), starts.size())));
    Step write =
        stored.isPresent()
            ? new Step.Replace(PATH, data, stored.get().revision())
            : new Step.Create(PATH, data, false);
    return entries.apply(List.of(new Step.Check(Entries.HEAD, head.revision()), write));
  }
}
