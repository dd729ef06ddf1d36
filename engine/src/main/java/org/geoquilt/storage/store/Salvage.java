package org.geoquilt.storage.store;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.format.Blocks;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.write.SegmentMerger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last resort for rows without a sound copy: makes new segments from a store's corrupt files.
 * Nothing is taken from a block that fails its checksum.
 *
 * <p>First it copies the whole file, which succeeds if the errors have passed, or if peers have the
 * same file with its damage elsewhere. Otherwise it keeps the key ranges that need no bad block.
 * Peers do likewise, and repair then puts the ranges together.
 */
public final class Salvage {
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

  /** Brings back what it can of a part in these ranges. Only a full disk is an error. */
  public void recover(
      long part, KeyRanges ranges, Function<Blocks.Identity, Optional<byte[]>> spares) {
    long start = System.nanoTime();
    restsUntil.values().removeIf(end -> end - start <= 0);
    List<Path> files = directory.quarantined(part);
    if (files.isEmpty() || restsUntil.containsKey(part)) {
      return;
    }
    for (Path file : files) {
      try {
        recover(part, file, store.inventoryOf(part).lacking(part, ranges), spares);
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
      long part, Path file, KeyRanges lacking, Function<Blocks.Identity, Optional<byte[]>> spares)
      throws IOException {
    StoredSegment stored = directory.open(file);
    try {
      SegmentFile segment = stored.segment();
      KeyRanges wanted = lacking.intersection(segment.coverage());
      if (!wanted.isEmpty() && isOf(part, segment) && !copyWhole(file, segment, spares)) {
        KeyRanges readable =
            readable(segment, wanted, 0, Math.ceilDiv(segment.rows(), Segment.RUN_ROWS));
        if (!readable.isEmpty()) {
          store.add(part, out -> write(segment, readable, out));
          LOG.warn("salvaged the readable ranges of {}", file);
        }
      }
    } finally {
      stored.release();
    }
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

  private boolean copyWhole(
      Path file, SegmentFile segment, Function<Blocks.Identity, Optional<byte[]>> spares) {
    try {
      store.add(segment.part(), out -> segment.blocks().copyTo(out, spares));
    } catch (SqlException e) {
      requireDamage(e);
      return false;
    }
    delete(file.getFileName().toString());
    LOG.warn("salvaged all of {}", file);
    return true;
  }

  /** Bisection: those of the keys that can be read. Their rows begin in the runs [from, to). */
  private KeyRanges readable(SegmentFile segment, KeyRanges keys, int from, int to)
      throws IOException {
    try {
      if (!keys.isEmpty()) {
        write(segment, keys, OutputStream.nullOutputStream());
      }
      return keys;
    } catch (SqlException e) {
      requireDamage(e);
    }
    if (to - from <= Math.max(1, segment.rows() / Segment.RUN_ROWS / SLICES)) {
      return KeyRanges.NONE;
    }
    int middle = (from + to) >>> 1;
    long cut = segment.runKey(middle);
    KeyRanges below = cut == 0 ? KeyRanges.NONE : keys.intersection(KeyRanges.of(0, cut));
    return readable(segment, below, from, middle)
        .union(readable(segment, keys.minus(below), middle, to));
  }

  private void write(SegmentFile segment, KeyRanges keys, OutputStream out) throws IOException {
    SegmentMerger.write(
        segment.identity(), keys, List.of(segment), List.of(), directory.scratch(), out, () -> {});
  }

  private static void requireDamage(SqlException failure) {
    if (failure.state() != SqlState.DATA_CORRUPTED) {
      throw failure;
    }
  }

  /** For a peer: that block, if one of a part's corrupt files has it unharmed. */
  public Optional<byte[]> spare(long part, Blocks.Identity block) {
    byte[] bytes = new byte[Math.clamp(block.length(), 0, Blocks.BLOCK_BYTES)];
    for (Path path : directory.quarantined(part)) {
      try (DiskFile file = store.disk().open(path, READ)) {
        file.read(block.start(), ByteBuffer.wrap(bytes));
        if (block.matches(bytes)) {
          return Optional.of(bytes);
        }
      } catch (IOException e) {
        LOG.debug("{} has no spare block: {}", path, e.toString());
      }
    }
    return Optional.empty();
  }

  /** Deletes a corrupt file whose rows are safe, by the name that an inventory gave it. */
  public void delete(String name) {
    directory.deleteQuarantined(name);
  }
}
