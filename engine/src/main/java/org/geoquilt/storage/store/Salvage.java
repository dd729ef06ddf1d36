package org.geoquilt.storage.store;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.Blocks;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.MergedParts;
import org.geoquilt.storage.write.SegmentMender;
import org.geoquilt.storage.write.TieBreaks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last resort for rows without a sound copy: makes new segments from a store's corrupt files.
 * Nothing is kept that no checksum vouches for.
 *
 * <p>First it copies the whole file, which succeeds if the errors have passed, or if peers have the
 * same file with its damage elsewhere. Then a {@link SegmentMender} takes the values of the bad
 * blocks from other files that have the same rows, here and at the peers, however those have merged
 * them. If some are lost, it keeps the key ranges that need none of those. Peers do likewise, and
 * repair then puts the ranges together.
 */
public final class Salvage implements SegmentShelf {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

  /** The search for readable keys tells so many slices of a file apart. */
  private static final int SLICES = 1024;

  /** After an attempt, a part rests for ten times as long, but no longer than this. */
  private static final Duration LONGEST_REST = Duration.ofMinutes(1);

  private final SegmentDirectory directory;
  private final SegmentStore store;
  private final Map<Long, Long> restsUntil = new ConcurrentHashMap<>();

  /** Of the parts whose files were corrupt at the start, and so could not be told from strays. */
  private final Map<Long, Long> nonces = new ConcurrentHashMap<>();

  Salvage(SegmentDirectory directory, SegmentStore store) {
    this.directory = directory;
    this.store = store;
  }

  void expect(List<PartRef> parts) {
    Collection<Long> damaged = directory.quarantined().values();
    parts.stream()
        .filter(part -> damaged.contains(part.id()))
        .forEach(part -> nonces.put(part.id(), part.nonce()));
  }

  /** Brings back what it can of the parts in which this store has, or had, a log's rows. */
  public void recover(ChangeLog log, KeyRanges ranges, List<? extends SegmentShelf> peers) {
    log.pending().forEach(part -> recover(part.id(), ranges, peers));
    for (ChangeLog each : log.withAttached().toList()) {
      Stream.concat(store.layers().partsOf(each.storage()).stream(), each.listedParts())
          .forEach(
              part ->
                  recover(
                      part.id(),
                      MergedParts.id(each.storage(), part.tombstones(), 0),
                      ranges,
                      peers));
    }
  }

  /** Brings back what it can of a part in these ranges. Only a full disk is an error. */
  public void recover(long part, KeyRanges ranges, List<? extends SegmentShelf> peers) {
    recover(part, part, ranges, peers);
  }

  /** The files of the relative, on any worker, may have rows of the part too. */
  private void recover(
      long part, long relative, KeyRanges ranges, List<? extends SegmentShelf> peers) {
    long start = System.nanoTime();
    restsUntil.values().removeIf(end -> end - start <= 0);
    List<Path> files = directory.quarantined(part);
    if (files.isEmpty() || restsUntil.containsKey(part)) {
      return;
    }
    for (Path file : files) {
      try (Arena arena = Arena.ofConfined()) {
        ShelvedFile own = new ShelvedFile(this, file.getFileName().toString(), size(file), arena);
        recover(part, relative, own, store.inventoryOf(part).lacking(part, ranges), peers, arena);
      } catch (IOException | SqlException e) {
        if (e instanceof SqlException known && known.state() == SqlState.DISK_FULL) {
          throw known;
        }
        LOG.warn("nothing was salvaged from {}: {}", file, e.getMessage());
      }
    }
    long end = System.nanoTime();
    restsUntil.put(part, end + Math.min(10 * (end - start), LONGEST_REST.toNanos()));
  }

  private void recover(
      long part,
      long relative,
      ShelvedFile file,
      KeyRanges lacking,
      List<? extends SegmentShelf> peers,
      Arena arena)
      throws IOException {
    SegmentFile segment = open(file);
    KeyRanges wanted = lacking.intersection(segment.coverage());
    if (wanted.isEmpty() || !isOf(part, segment)) {
      return;
    }
    List<ShelvedFile> others = new ArrayList<>(list(this, part, relative, arena));
    others.removeIf(other -> other.name().equals(file.name()));
    peers.forEach(peer -> others.addAll(list(peer, part, relative, arena)));
    Blocks blocks = segment.blocks();

    Iterable<ShelvedFile> all = Iterables.concat(others, List.of(file));
    if (!replace(file, part, out -> blocks.copyTo(out, block -> spare(blocks, block, all)))) {
      mend(file, segment, wanted, others);
    }
  }

  /** The block as an equal file has it unharmed, or else as it seems to be from all of them. */
  private static Optional<byte[]> spare(
      Blocks damaged, Blocks.Identity block, Iterable<ShelvedFile> files) {
    List<byte[]> copies = new ArrayList<>();
    for (ShelvedFile file : files) {
      Optional<byte[]> copy = file.bytesAt(block);
      if (copy.filter(block::matches).isPresent()) {
        return copy;
      }
      copy.ifPresent(copies::add);
    }
    return copies.isEmpty() ? Optional.empty() : Optional.of(damaged.guess(block, copies));
  }

  private void mend(
      ShelvedFile file, SegmentFile segment, KeyRanges wanted, List<ShelvedFile> others)
      throws IOException {
    List<SegmentFile> witnesses = new ArrayList<>();
    Map<SegmentFile, SegmentFile> unchecked = new HashMap<>();
    unchecked.put(segment, open(file.unchecked()));
    for (ShelvedFile other : others) {
      try {
        witnesses.add(open(other));
        unchecked.put(witnesses.getLast(), open(other.unchecked()));
      } catch (SqlException e) {
        LOG.info("without a footer of its own in a salvage: {}", e.getMessage());
        if (e.state() == SqlState.DATA_CORRUPTED) {
          witnesses.add(open(other.endingAs(file, segment.blocks().checksumsStart())));
        }
      }
    }
    Volume scratch = directory.scratch();
    KeyRanges readable;
    try (SegmentMender mender = new SegmentMender(segment, witnesses, scratch)) {
      int runs = Math.ceilDiv(segment.rows(), Segment.RUN_ROWS);
      readable = readable(mender, wanted, 0, runs, Math.max(1, runs / SLICES));
      if (!readable.isEmpty()) {
        store.add(segment.part(), out -> mender.write(readable, out));
        LOG.warn("salvaged {} rows of {}", readable.equals(wanted) ? "the" : "some", file.name());
      }
    }
    // Only now, since a wild guess can fail in any way, such as by a length that fits in no heap.
    if (!readable.equals(wanted)) {
      TieBreaks ties = new TieBreaks();
      SegmentStore.Content guess =
          out -> SegmentMender.reconstruct(segment, witnesses, unchecked, ties, scratch, out);
      boolean mended;
      do {
        mended = replace(file, segment.part(), guess);
      } while (!mended && ties.advance());
    }
  }

  private static List<ShelvedFile> list(SegmentShelf shelf, long part, long relative, Arena arena) {
    try {
      Map<String, Long> sizes = new TreeMap<>(shelf.files(part));
      sizes.putAll(shelf.files(relative));
      return sizes.entrySet().stream()
          .map(file -> new ShelvedFile(shelf, file.getKey(), file.getValue(), arena))
          .toList();
    } catch (IOException e) {
      LOG.info("some files of part {} are out of reach: {}", part, e.getMessage());
      return List.of();
    }
  }

  private static SegmentFile open(ShelvedFile file) {
    return new SegmentFile(Blocks.ofDamaged(file, file.name()));
  }

  private boolean isOf(long part, SegmentFile segment) {
    long nonce = segment.identity().nonce();
    try (SegmentRefs refs = store.newRefs()) {
      return segment.part() == part
          && nonces.getOrDefault(part, nonce) == nonce
          && refs.segments(part).stream()
              .allMatch(sound -> sound.segment().identity().equals(segment.identity()));
    }
  }

  /** Whether the content could be written, and has taken the file's place. */
  private boolean replace(ShelvedFile file, long part, SegmentStore.Content whole) {
    try {
      store.add(part, whole);
    } catch (SqlException e) {
      requireDamage(e);
      return false;
    }
    delete(file.name());
    LOG.warn("salvaged all of {}", file.name());
    return true;
  }

  /** Bisection: those of the keys that can be read. Their rows begin in the runs [from, to). */
  private static KeyRanges readable(
      SegmentMender mender, KeyRanges keys, int from, int to, int finest) throws IOException {
    try {
      if (!keys.isEmpty()) {
        mender.write(keys, OutputStream.nullOutputStream());
      }
      return keys;
    } catch (SqlException e) {
      requireDamage(e);
    }
    if (to - from <= finest) {
      return KeyRanges.NONE;
    }
    int middle = (from + to) >>> 1;
    long cut = mender.runKey(middle).orElse(0L);
    KeyRanges below = cut == 0 ? KeyRanges.NONE : keys.intersection(KeyRanges.of(0, cut));
    return readable(mender, below, from, middle, finest)
        .union(readable(mender, keys.minus(below), middle, to, finest));
  }

  private static void requireDamage(SqlException failure) {
    if (failure.state() != SqlState.DATA_CORRUPTED) {
      throw failure;
    }
  }

  @Override
  public Map<String, Long> files(long part) throws IOException {
    Map<String, Long> sizes = new TreeMap<>();
    for (long each : Sets.union(Set.of(part), store.layers().relativesOf(part))) {
      for (Path file :
          Iterables.concat(directory.quarantined(each), directory.filesOf(each, false))) {
        sizes.put(file.getFileName().toString(), size(file));
      }
    }
    return sizes;
  }

  /** Zero if it has gone. */
  private static long size(Path file) {
    return file.toFile().length();
  }

  @Override
  public byte[] read(String name, long position, int length) throws IOException {
    byte[] bytes = new byte[Math.clamp(length, 0, Blocks.BLOCK_BYTES)];
    try (DiskFile file = store.disk().open(directory.fileNamed(name), READ)) {
      file.read(position, ByteBuffer.wrap(bytes));
    }
    return bytes;
  }

  /** Deletes a corrupt file whose rows are safe, by the name that an inventory gave it. */
  public void delete(String name) {
    directory.deleteQuarantined(name);
  }
}
