package org.geoquilt.storage.layer;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.store.SegmentRefs;
import org.geoquilt.storage.store.SegmentStore;

/** What workers do with each other's stores, without the calls between them. */
public final class TestLayers {
  private TestLayers() {}

  /** Copies whatever layer the giver has for a gap, and returns its keys. */
  public static KeyRanges copy(
      SegmentStore giver, SegmentStore taker, ChangeLog log, LayerMap.Gap gap) {
    Rewrite rewrite = giver.layers().filling(log, gap).orElse(null);
    if (rewrite == null) {
      return KeyRanges.NONE;
    }
    List<Piece> parts = new ArrayList<>();
    try (SegmentRefs refs = giver.newRefs()) {
      LayerMerger merger = refs.merger(rewrite).orElseThrow();
      for (Rewrite.Output output : merger.outputs()) {
        long part = taker.newMergedPart(log.storage(), output.hasTombstones());
        taker.add(part, out -> merger.write(output, part, out, () -> {}));
        parts.add(rewrite.pieceOf(output, part));
      }
    }
    taker.compactor().installCopy(log, rewrite.layer().storedAs(parts));
    return rewrite.layer().keys();
  }

  /** Takes a log's changes into layers, under a catalog that has committed them. */
  public static void checkpoint(SegmentStore store, ChangeLog log) {
    follow(store);
    store.compactor().checkpoint(new TableCheckpoint(log, log.version()), KeyRanges.ALL);
  }

  /** Gives the store a catalog that has committed every version, and has never gone back. */
  public static void follow(SegmentStore store) {
    store
        .layers()
        .follow(
            new CatalogView() {
              @Override
              public Timelines timelines(long version) {
                return new Timelines("catalog", List.of(), Long.MAX_VALUE, List.of());
              }

              @Override
              public Optional<ChangeLog> changes(VersionSpan wanted, long snapshot) {
                return Optional.empty();
              }
            });
  }

  /** Does that, and makes the merges that are then due. */
  public static void merge(SegmentStore store, ChangeLog log) {
    checkpoint(store, log);
    store.compactor().mergeLoaded(log.storage(), () -> {});
  }

  /** A log in which each of these parts is a change. */
  public static ChangeLog logOf(PartRef... parts) {
    ChangeLog log = ChangeLog.empty(99);
    for (PartRef part : parts) {
      log = log.with(log.version() + 1, List.of(part), List.of());
    }
    return log;
  }

  /** In an order that hardly depends on their random names. */
  public static List<Path> segmentFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.toString().endsWith(".segment"))
          .sorted(
              Comparator.<Path>comparingLong(file -> file.toFile().length())
                  .thenComparing(file -> file))
          .toList();
    }
  }
}
