package org.geoquilt.storage;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.geoquilt.data.SqlException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a store. A segment is written as {@code *.partial}, synced, renamed to {@code
 * *.segment}, and the directory is synced. One that turns out corrupt becomes {@code PART.corrupt}
 * and stays for an operator to look at until that part is mended or deleted. A file of another
 * format version, or of another name, is never touched.
 */
final class SegmentDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentDirectory.class);
  static final String PARTIAL = ".partial";
  private static final String SEGMENT = ".segment";
  private static final String CORRUPT = ".corrupt";

  private final WatchedDisk disk;
  private final Path directory;
  private final BufferPool pool;
  private final AtomicLong unreadable = new AtomicLong();

  private final Set<Path> quarantined = ConcurrentHashMap.newKeySet();

  SegmentDirectory(Volume volume, BufferPool pool) {
    this.pool = pool;
    disk = volume.disk();
    directory = volume.path().toAbsolutePath();
  }

  /** Where {@link ScratchFile}s go. */
  Volume scratch() {
    return new Volume(disk, directory);
  }

  /** Removes unfinished files, sets aside damaged ones, and opens the others. */
  List<StoredSegment> recover() {
    List<StoredSegment> segments = new ArrayList<>();
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      for (Path file : files.sorted().toList()) {
        if (file.toString().endsWith(SEGMENT)) {
          reopen(file).ifPresent(segments::add);
        } else if (file.toString().endsWith(PARTIAL)) {
          disk.delete(file);
        } else if (file.toString().endsWith(CORRUPT)) {
          quarantined.add(file);
        }
      }
      // A process that died between a rename and this sync left a name that power loss would undo.
      sync(directory);
      sync(directory.getParent());
    } catch (IOException e) {
      throw DiskErrors.of("read the segments", directory, e);
    }
    return segments;
  }

  private Optional<StoredSegment> reopen(Path file) throws IOException {
    try {
      return Optional.of(new StoredSegment(disk, file, pool));
    } catch (SqlException e) {
      switch (e.state()) {
        case DATA_CORRUPTED -> quarantine(file);
        case FEATURE_NOT_SUPPORTED -> {
          unreadable.incrementAndGet();
          LOG.error("{}. It is left as it is, and its rows are missing here", e.getMessage());
        }
        default -> throw e;
      }
      return Optional.empty();
    }
  }

  /** Writes a segment durably, and checks all of it. Empty if the content wrote nothing. */
  Optional<StoredSegment> create(long part, Store.Content content) {
    String name = part + "-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
    Path partial = directory.resolve(name + PARTIAL);
    Path finished = directory.resolve(name + SEGMENT);
    try {
      try (SyncingOutput out = new SyncingOutput(disk, partial)) {
        content.writeTo(out);
        if (out.size() == 0) {
          return Optional.empty();
        }
        out.sync();
      }
      verify(partial, part);
      Files.move(partial, finished, StandardCopyOption.ATOMIC_MOVE);
      sync(directory);
      return Optional.of(new StoredSegment(disk, finished, pool));
    } catch (IOException e) {
      disk.delete(finished);
      throw DiskErrors.of("write a segment", directory, e);
    } finally {
      disk.delete(partial);
    }
  }

  private void verify(Path file, long part) throws IOException {
    StoredSegment written = new StoredSegment(disk, file, pool);
    try {
      if (written.segment().part() != part) {
        throw written.segment().blocks().corruption("it is not of part " + part);
      }
      written.verifyAll(() -> {});
    } finally {
      written.release();
    }
  }

  long unreadable() {
    return unreadable.get();
  }

  void quarantine(Path file) {
    unreadable.incrementAndGet();
    Path aside = directory.resolve(partOf(file) + CORRUPT);
    LOG.warn(
        "setting aside {} as {}; its rows are missing here until they are copied", file, aside);
    try {
      Files.move(file, aside, StandardCopyOption.ATOMIC_MOVE);
      quarantined.add(aside);
    } catch (IOException e) {
      LOG.warn("could not set aside {}: {}", file, e.toString());
    }
  }

  private static String partOf(Path file) {
    return file.getFileName().toString().split("[-.]", 2)[0];
  }

  /** The parts of which a corrupt file is here. */
  List<Long> quarantinedParts() {
    return quarantined.stream()
        .map(file -> Longs.tryParse(partOf(file)))
        .filter(Objects::nonNull)
        .toList();
  }

  void deleteQuarantined(long part) {
    Path file = directory.resolve(part + CORRUPT);
    quarantined.remove(file);
    disk.delete(file);
  }

  private static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
