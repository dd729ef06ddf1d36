package org.geoquilt.cluster.simulation;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.Layer;
import org.geoquilt.storage.layer.LayerFiles;
import org.geoquilt.storage.layer.LayerManifest;
import org.geoquilt.storage.layer.LayerMap;
import org.geoquilt.storage.layer.MergedParts;
import org.geoquilt.storage.layer.Piece;
import org.geoquilt.storage.layer.Rewrite;

/** A worker's segments and manifests, as sets of rows, under the real {@link LayerStore}. */
public final class Disk implements LayerFiles, LayerMap.Holdings {
  /** All the segments of one part. */
  public record Share(KeyRanges coverage, Set<SimulatedRow> rows) {
    static final Share NONE = new Share(KeyRanges.NONE, Set.of());

    public Share within(KeyRanges ranges) {
      return new Share(
          coverage.intersection(ranges),
          rows.stream().filter(row -> ranges.contains(row.key())).collect(Collectors.toSet()));
    }

    Share plus(Share other) {
      return new Share(coverage.union(other.coverage), Set.copyOf(Sets.union(rows, other.rows)));
    }
  }

  private final Map<Long, Share> parts = new TreeMap<>();
  private final Map<Long, Share> corrupt = new TreeMap<>();
  private final Map<Long, Share> inMemory = new TreeMap<>();
  private final List<LayerManifest> manifests = new ArrayList<>();

  /** Gives each merged part a number that no other has on any disk, so that disks can be pooled. */
  private final IntSupplier serials;

  /** Called before and after each write. It throws if the disk is full, or the process dies. */
  private final Runnable atWrite;

  Disk(IntSupplier serials, Runnable atWrite) {
    this.serials = serials;
    this.atWrite = atWrite;
  }

  /** A disk that is only read, with all that these have synced and not lost. */
  static Disk pooling(List<Disk> disks) {
    Disk pool = new Disk(() -> 0, () -> {});
    disks.forEach(pool::addSynced);
    return pool;
  }

  void addSynced(Disk other) {
    other.parts.forEach((part, share) -> parts.merge(part, share, Share::plus));
    manifests.addAll(other.manifests);
  }

  /** What it has synced, as if nothing had been damaged. */
  Disk undamaged() {
    Disk whole = pooling(List.of(this));
    corrupt.forEach((part, share) -> whole.parts.merge(part, share, Share::plus));
    return whole;
  }

  Map<Long, Share> parts() {
    return parts;
  }

  List<LayerManifest> manifests() {
    return manifests;
  }

  Share share(long part) {
    return parts.getOrDefault(part, inMemory.getOrDefault(part, Share.NONE));
  }

  void add(long part, Share added) {
    if (!added.coverage.isEmpty()) {
      parts.merge(part, added, Share::plus);
    }
  }

  void damage(long part) {
    corrupt.merge(part, parts.remove(part), Share::plus);
  }

  void discard(long part) {
    delete(part);
    corrupt.remove(part);
  }

  /** The keys at which it has synced the rows of a part that came with this version. */
  KeyRanges keysOf(long storage, long version, PartRef part) {
    return layers(storage).stream()
        .filter(layer -> layer.header().includes(version))
        .map(Layer::keys)
        .reduce(coverage(part), KeyRanges::union);
  }

  /** The live rows of a cover, as a task sees them. A row that is read twice is there twice. */
  List<SimulatedRow> read(LayerMap.Cover cover, KeyRanges keys) {
    Set<Long> deleted = ids(rowsOf(cover.pieces(), true));
    return rowsOf(cover.pieces(), false)
        .filter(row -> keys.contains(row.key()) && !deleted.contains(row.id()))
        .toList();
  }

  private Stream<SimulatedRow> rowsOf(List<Piece> pieces, boolean tombstones) {
    return pieces.stream()
        .filter(piece -> piece.part().tombstones() == tombstones)
        .flatMap(
            piece ->
                share(piece.part().id()).within(piece.keys()).rows.stream()
                    .filter(row -> !piece.isCut() || piece.takes(row.version()))
                    .map(
                        row ->
                            piece.version() == Piece.OWN_VERSIONS ? row : row.at(piece.version())));
  }

  private static Set<Long> ids(Stream<SimulatedRow> rows) {
    return rows.map(SimulatedRow::id).collect(Collectors.toSet());
  }

  /** The segments that the real merger would write. */
  Map<Piece, Share> merged(Rewrite rewrite) {
    Layer layer = rewrite.layer();
    Map<Long, Long> added = versions(rowsOf(layer.pieces(), false));
    Map<Long, Long> deleted = versions(rowsOf(layer.pieces(), true));
    Map<Piece, Share> merged = new LinkedHashMap<>();
    for (Rewrite.Output output : Rewrite.Output.values()) {
      Set<SimulatedRow> kept =
          rowsOf(layer.pieces(), output.hasTombstones())
              .filter(
                  row ->
                      rewrite.takes(
                          output,
                          added.getOrDefault(row.id(), Rewrite.ABSENT),
                          deleted.getOrDefault(row.id(), Rewrite.ABSENT)))
              .collect(Collectors.toSet());
      if (!kept.isEmpty()) {
        long id = MergedParts.id(rewrite.storage(), output.hasTombstones(), serials.getAsInt());
        merged.put(rewrite.pieceOf(output, id), new Share(layer.keys(), kept));
      }
    }
    return merged;
  }

  private static Map<Long, Long> versions(Stream<SimulatedRow> rows) {
    return rows.collect(Collectors.toMap(SimulatedRow::id, SimulatedRow::version, Math::min));
  }

  @Override
  public boolean isShortOfSpace() {
    return false;
  }

  @Override
  public List<Piece> rewrite(Rewrite rewrite, boolean toMemory, Runnable pause) {
    Map<Piece, Share> merged = merged(rewrite);
    pause.run();
    merged.forEach(
        (piece, share) -> {
          if (!toMemory) {
            atWrite.run();
          }
          (toMemory ? inMemory : parts).put(piece.part().id(), share);
        });
    return List.copyOf(merged.keySet());
  }

  @Override
  public KeyRanges coverage(PartRef part) {
    return share(part.id()).coverage;
  }

  /** Every third part counts as large, so that some keep their files in a checkpoint. */
  @Override
  public Size size(Piece piece) {
    long part = piece.part().id();
    long scale = part % 3 == 0 && !MergedParts.isMerged(part) ? 1 << 16 : 1;
    long rows = share(part).rows.size();
    long surplus = rows - rowsOf(List.of(piece), piece.part().tombstones()).count();
    return new Size(
        rows == 0 ? 0 : 1, scale * rows, scale * surplus, rows, true, inMemory.containsKey(part));
  }

  @Override
  public boolean hasRoomInMemory() {
    return true;
  }

  @Override
  public List<Layer> layers(long storage) {
    return manifests.stream()
        .filter(manifest -> manifest.storage() == storage)
        .flatMap(manifest -> manifest.layers().stream())
        .map(layer -> layer.held(this::coverage))
        .toList();
  }

  @Override
  public void save(LayerManifest manifest) {
    atWrite.run();
    manifests.removeIf(old -> old.storage() == manifest.storage());
    manifests.add(manifest);
    atWrite.run();
  }

  @Override
  public void keepAbandoned(LayerManifest manifest) {
    throw new AssertionError("a worker cut off changes that the catalog has not given up");
  }

  @Override
  public void delete(long part) {
    parts.remove(part);
    inMemory.remove(part);
  }
}
