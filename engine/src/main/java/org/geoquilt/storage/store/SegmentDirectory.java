package org.geoquilt.storage.store;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.buffer.Page;
import org.geoquilt.storage.buffer.PooledFile;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.format.Blocks;
import org.geoquilt.storage.format.SegmentFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a store. A segment is written as {@code *.partial}, synced, renamed to {@code
 * *.segment}, and the directory is synced. One that is corrupt, or cannot be read, becomes {@code
 * *.corrupt}. It may be the last copy, so it stays until its rows are known to be safe or unwanted.
 * One of this cluster's that is not of the part with its id becomes {@code *.stray}. That, and a
 * file of another cluster, format version or name, is never touched.
 */
final class SegmentDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentDirectory.class);
  private static final String SEGMENT = ".segment";
  private static final String CORRUPT = ".corrupt";
  private static final String STRAY = ".stray";

  private final WatchedDisk disk;
  private final Path directory;
  private final UUID cluster;
  private final BufferPool pool;
  private final AtomicLong unreadable = new AtomicLong();

  private boolean hasForeign;

  /** Each with keys that include all those it covers. */
  private final Map<Path, KeyRanges> quarantined = new ConcurrentHashMap<>();

  SegmentDirectory(Volume volume, UUID cluster, BufferPool pool) {
    this.cluster = cluster;
    this.pool = pool;
    disk = volume.disk();
    directory = volume.path().toAbsolutePath();
  }

  UUID cluster() {
    return cluster;
  }

  /** Where {@code ScratchFile}s go. */
  Volume scratch() {
    return new Volume(disk, directory);
  }

  /** Removes unfinished files, sets aside damaged ones, and opens the others. */
  List<StoredSegment> recover() {
    List<StoredSegment> segments = new ArrayList<>();
    try {
      for (Path file : tidy()) {
        reopen(file).ifPresent(segments::add);
      }
      // A process that died between a rename and this sync left a name that power loss would undo.
      sync(directory);
      sync(directory.getParent());
    } catch (IOException e) {
      throw DiskErrors.of("read the segments", directory, e);
    }
    return segments;
  }

  /** Removes unfinished files, and lists the segments. */
  List<Path> tidy() throws IOException {
    List<Path> segments = new ArrayList<>();
    try (Stream<Path> files = Files.list(Files.createDirectories(directory))) {
      for (Path file : files.sorted().toList()) {
        if (file.toString().endsWith(SEGMENT)) {
          segments.add(file);
        } else if (file.toString().endsWith(Volume.PARTIAL)) {
          disk.delete(file);
        } else if (file.toString().endsWith(CORRUPT)) {
          quarantined.put(file, KeyRanges.ALL);
        }
      }
    }
    return segments;
  }

  private Optional<StoredSegment> reopen(Path file) throws IOException {
    try {
      return ownOnly(new StoredSegment(disk, file, pool));
    } catch (SqlException e) {
      switch (e.state()) {
        case DATA_CORRUPTED -> quarantine(file, KeyRanges.ALL);
        case FEATURE_NOT_SUPPORTED -> {
          unreadable.incrementAndGet();
          LOG.error("{}. It is left as it is, and its rows are missing here", e.getMessage());
        }
        default -> throw e;
      }
      return Optional.empty();
    }
  }

  private Optional<StoredSegment> ownOnly(StoredSegment stored) {
    UUID owner = stored.segment().identity().cluster();
    if (owner.equals(cluster)) {
      return Optional.of(stored);
    }
    noteForeign();
    LOG.error(
        "{} belongs to the cluster {}. It is left as it is, and not served", stored.path(), owner);
    stored.release();
    return Optional.empty();
  }

  /** Notes that recovery has met a segment of another cluster, in a file or in the log. */
  void noteForeign() {
    hasForeign = true;
    unreadable.incrementAndGet();
  }

  /** Whether recovery met a segment of another cluster. */
  boolean hasForeign() {
    return hasForeign;
  }

  /** Writes a segment durably, and checks all of it. Empty if the content wrote nothing. */
  Optional<StoredSegment> create(
      long part, SegmentStore.Content content, LongPredicate isItsNonce) {
    Path finished = directory.resolve(newName(part));
    try {
      return write(finished, content, segment -> requireOwn(segment, part, isItsNonce))
          ? Optional.of(new StoredSegment(disk, finished, pool))
          : Optional.empty();
    } catch (IOException e) {
      disk.delete(finished);
      throw DiskErrors.of("write a segment", directory, e);
    }
  }

  private void requireOwn(SegmentFile segment, long part, LongPredicate isItsNonce) {
    if (segment.part() != part
        || !isItsNonce.test(segment.identity().nonce())
        || !segment.identity().cluster().equals(cluster)) {
      throw segment.blocks().corruption("it is not of part " + part + " of this cluster");
    }
  }

  /** Makes or replaces the file, unless the content writes nothing or the check throws. */
  boolean write(Path finished, SegmentStore.Content content, Consumer<SegmentFile> check)
      throws IOException {
    return writeChecked(finished, content, partial -> verify(partial, check));
  }

  /** Adds a corrupt file beside another. Only the check reads it. */
  void writeCorrupt(Path beside, SegmentStore.Content content, Consumer<SegmentFile> check)
      throws IOException {
    writeChecked(
        withExtension(beside, "-copy" + CORRUPT),
        content,
        partial -> {
          PooledFile file = new PooledFile(disk, partial, Files.size(partial), pool);
          Stream<Page> pages = Stream.empty();
          try {
            Blocks blocks = Blocks.ofDamaged(file, partial.toString());
            pages = blocks.pages();
            check.accept(new SegmentFile(blocks));
          } finally {
            file.close(pages);
          }
        });
  }

  private interface FileCheck {
    void check(Path file) throws IOException;
  }

  private boolean writeChecked(Path finished, SegmentStore.Content content, FileCheck check)
      throws IOException {
    Path partial = withExtension(finished, Volume.PARTIAL);
    try {
      try (SyncingOutput out = new SyncingOutput(disk, partial)) {
        content.writeTo(out);
        if (out.size() == 0) {
          return false;
        }
        out.sync();
      }
      check.check(partial);
      Files.move(partial, finished, StandardCopyOption.ATOMIC_MOVE);
      sync(directory);
      return true;
    } finally {
      disk.delete(partial);
    }
  }

  private void verify(Path file, Consumer<SegmentFile> check) throws IOException {
    StoredSegment written = new StoredSegment(disk, file, pool);
    try {
      check.accept(written.segment());
      written.verifyAll(() -> {});
    } finally {
      written.release();
    }
  }

  private static Path withExtension(Path file, String extension) {
    return file.resolveSibling(MoreFiles.getNameWithoutExtension(file) + extension);
  }

  /** It may hold the only copy of commits that the catalog has lost, so it is kept for good. */
  void setAsideStray(Path file, String why) {
    unreadable.incrementAndGet();
    Path aside = withExtension(file, STRAY);
    LOG.error("setting aside {}: {}", aside, why);
    rename(file, aside);
  }

  List<Path> strays() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(STRAY)).toList();
    }
  }

  List<Path> filesOf(long part, boolean withStrays) throws IOException {
    return filesOf(part, withStrays, directory);
  }

  private static List<Path> filesOf(long part, boolean withStrays, Path directory)
      throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> partOf(file).equals(Long.toString(part)))
          .filter(
              file ->
                  file.toString().endsWith(SEGMENT)
                      || (withStrays && file.toString().endsWith(STRAY)))
          .toList();
    }
  }

  private static boolean rename(Path file, Path aside) {
    try {
      Files.move(file, aside, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      LOG.warn("could not set aside {}: {}", file, e.toString());
      return false;
    }
  }

  long unreadable() {
    return unreadable.get();
  }

  void quarantine(Path file, KeyRanges coverage) {
    unreadable.incrementAndGet();
    Path first = directory.resolve(partOf(file) + CORRUPT);
    Path aside =
        quarantined.putIfAbsent(first, coverage) == null ? first : withExtension(file, CORRUPT);
    LOG.warn(
        "setting aside {} as {}; its rows are missing here until they are copied", file, aside);
    if (rename(file, aside)) {
      quarantined.put(aside, coverage);
    } else {
      // On a disk that has turned read-only it keeps its name, and may still be of use.
      quarantined.remove(aside);
      quarantined.put(file, coverage);
    }
  }

  /** Does the same in a directory that has not been recovered, whose other names are unknown. */
  void quarantineUnderOwnName(Path file) {
    rename(file, withExtension(file, CORRUPT));
  }

  /**
   * Stores the bytes of a damaged segment as a corrupt file. The name begins with its part's id.
   */
  void addCorrupt(String name, byte[] bytes) throws IOException {
    scratch().replaceFile(name + CORRUPT, bytes);
    unreadable.incrementAndGet();
    quarantined.put(directory.resolve(name + CORRUPT), KeyRanges.ALL);
  }

  private static String partOf(Path file) {
    return file.getFileName().toString().split("[-.]", 2)[0];
  }

  List<Path> corruptFiles() {
    return List.copyOf(quarantined.keySet());
  }

  /** The corrupt files by their names, each with its part. */
  Map<String, Long> quarantined() {
    Map<String, Long> parts = new HashMap<>();
    for (Path file : quarantined.keySet()) {
      Long part = Longs.tryParse(partOf(file));
      if (part != null) {
        parts.put(file.getFileName().toString(), part);
      }
    }
    return parts;
  }

  List<Path> quarantined(long part) {
    String id = Long.toString(part);
    return quarantined.keySet().stream().filter(file -> partOf(file).equals(id)).toList();
  }

  /** Deletes those of a part that cover no key but these. */
  void deleteQuarantined(long part, KeyRanges needless) {
    for (Path file : quarantined(part)) {
      if (needless.contains(quarantined.getOrDefault(file, KeyRanges.ALL))) {
        deleteQuarantined(file.getFileName().toString());
      }
    }
  }

  void deleteQuarantined(String name) {
    Path file = directory.resolve(name);
    if (quarantined.containsKey(file)) {
      disk.delete(file);
      quarantined.remove(file);
    }
  }

  /** For a name that a peer has sent, which must not lead anywhere else. */
  Path fileNamed(String name) throws NoSuchFileException {
    if (name.contains("/") || !(name.endsWith(SEGMENT) || name.endsWith(CORRUPT))) {
      throw new NoSuchFileException(name);
    }
    return directory.resolve(name);
  }

  StoredSegment open(Path file) throws IOException {
    return new StoredSegment(disk, file, pool);
  }

  /** A directory for rows that the store has given up, but that an operator may want. */
  Volume abandoned(String name) {
    return new Volume(disk, directory.resolveSibling("abandoned").resolve(name));
  }

  /** Gives a segment a name in another directory, unless it has one there. */
  static void link(StoredSegment stored, Path into, boolean hard) throws IOException {
    if (stored.isInMemory()) {
      try (OutputStream out =
          Files.newOutputStream(into.resolve(newName(stored.segment().part())))) {
        stored.segment().blocks().copyTo(out, _ -> Optional.empty());
      }
    } else if (!Files.exists(into.resolve(stored.path().getFileName()))) {
      Path name = into.resolve(stored.path().getFileName());
      Path _ =
          hard
              ? Files.createLink(name, stored.path())
              : Files.createSymbolicLink(name, stored.path());
    }
  }

  /** Gives a part's corrupt files the names of segments in another directory. */
  void linkQuarantined(long part, Path into) throws IOException {
    for (Path file : quarantined(part)) {
      Files.createLink(into.resolve(newName(part)), file);
    }
  }

  /** Links a part's segments here from another directory, and opens those that can be read. */
  List<StoredSegment> linkBack(long part, Path from) throws IOException {
    List<StoredSegment> opened = new ArrayList<>();
    for (Path file : filesOf(part, false, from)) {
      reopen(Files.createLink(directory.resolve(newName(part)), file)).ifPresent(opened::add);
    }
    sync(directory);
    return opened;
  }

  private static String newName(long part) {
    return part + "-" + Long.toHexString(ThreadLocalRandom.current().nextLong()) + SEGMENT;
  }

  static void sync(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
