package org.geoquilt.client.backup;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A backup, and the earlier ones on which it depends. Each names the one before it by the checksum
 * of its manifest, so no other backup can take a link's place. See journal/chains-of-backups.md.
 */
final class BackupChain {
  /** In place of a snapshot's name, it means the tables of the backup's own version. */
  static final String PRESENT = "";

  private static final int MOST_VERIFIERS = 4;

  /** One file of one link. */
  record File(BackupFolder folder, Manifest.Rows rows) {
    IOException damaged() {
      return Manifest.damaged(folder.addressOf(rows.file()));
    }
  }

  /** What is done with a file. */
  interface Reading {
    void read(File file) throws IOException;
  }

  private record TableVersion(String snapshot, String table) {}

  /** Only the files of an earlier backup matter, and a long chain's manifests need not fit. */
  private record Link(BackupFolder folder, ListMultimap<TableVersion, Manifest.Rows> files) {
    static Link of(BackupFolder folder, Manifest manifest) {
      var files = ImmutableListMultimap.<TableVersion, Manifest.Rows>builder();
      manifest.tables().forEach(rows -> files.put(new TableVersion(PRESENT, rows.table()), rows));
      manifest
          .namedSnapshots()
          .forEach(
              (name, named) ->
                  named
                      .tables()
                      .forEach(rows -> files.put(new TableVersion(name, rows.table()), rows)));
      return new Link(folder, files.build());
    }
  }

  private final Manifest.Stored newest;

  /** The newest comes first. */
  private final List<Link> links = new ArrayList<>();

  /** Reads all the manifests, and fails if one is missing or damaged. */
  BackupChain(BackupFolder folder) throws IOException {
    this(folder, Manifest.read(folder));
  }

  /** The newest manifest need not be in its folder yet. */
  BackupChain(BackupFolder folder, Manifest.Stored newest) throws IOException {
    this.newest = newest;
    links.add(Link.of(folder, manifest()));
    Optional<Manifest.Earlier> next = manifest().earlier();
    while (next.isPresent()) {
      next = follow(next.get()).earlier();
    }
  }

  /** The backups may have been moved together, or the later one alone. */
  private Manifest follow(Manifest.Earlier earlier) throws IOException {
    BackupFolder later = links.getLast().folder;
    IOException failure = null;
    for (String address :
        List.of(resolve(later.fullAddress(), earlier.relative()), earlier.address()).stream()
            .distinct()
            .toList()) {
      BackupFolder folder = later.other(address);
      try {
        Manifest.Stored found = Manifest.read(folder);
        if (!found.sha256().equals(earlier.sha256())) {
          throw new IOException(folder + " is another backup now");
        }
        links.add(Link.of(folder, found.manifest()));
        return found.manifest();
      } catch (IOException e) {
        failure = failure == null ? e : failure;
      }
    }
    throw new IOException(later + " depends on an earlier backup, but " + failure.getMessage());
  }

  private static String resolve(String from, String relative) {
    return asAddress(asPath(from).resolve(relative).normalize());
  }

  private static Path asPath(String address) {
    return Path.of(address.replaceFirst("^s3://", "/s3:/"));
  }

  private static String asAddress(Path path) {
    return path.toString().replaceFirst("^/s3:/", "s3://");
  }

  /** Returns how a new backup in this folder names this one. */
  Manifest.Earlier seenFrom(BackupFolder later) throws IOException {
    String address = folder().fullAddress();
    return new Manifest.Earlier(
        address,
        asPath(later.fullAddress()).relativize(asPath(address)).toString(),
        newest.sha256());
  }

  Manifest manifest() {
    return newest.manifest();
  }

  BackupFolder folder() {
    return links.getFirst().folder;
  }

  /** Fails unless every file of every link passes its checksum. */
  BackupChain verified() throws IOException {
    List<File> files = new ArrayList<>();
    for (Link link : links) {
      link.files.values().stream()
          .filter(rows -> rows.kind() != Manifest.Rows.Kind.INHERITED)
          .distinct()
          .forEach(rows -> files.add(new File(link.folder, rows)));
    }
    readAll(files, MOST_VERIFIERS, BackupChain::verify);
    return this;
  }

  /**
   * Reads files on at most so many threads. After a failure it begins no more, and throws that of
   * the earliest file.
   */
  static void readAll(List<File> files, int threads, Reading reading) throws IOException {
    AtomicBoolean hasFailed = new AtomicBoolean();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<Future<?>> reads = new ArrayList<>();
      for (File file : files) {
        reads.add(pool.submit(() -> readUnless(hasFailed, file, reading)));
      }
      for (Future<?> read : reads) {
        Uninterruptibles.getUninterruptibly(read);
      }
    } catch (ExecutionException e) {
      Throwables.throwIfInstanceOf(e.getCause(), IOException.class);
      Throwables.throwIfUnchecked(e.getCause());
      throw new IllegalStateException(e.getCause());
    }
  }

  private static File readUnless(AtomicBoolean hasFailed, File file, Reading reading)
      throws IOException {
    try {
      if (!hasFailed.get()) {
        reading.read(file);
      }
      return file;
    } catch (IOException | RuntimeException | Error e) {
      hasFailed.set(true);
      throw e;
    }
  }

  private static void verify(File file) throws IOException {
    if (file.rows.file().contains("/")) {
      throw file.damaged();
    }
    try (HashingInputStream in =
        new HashingInputStream(Hashing.sha256(), file.folder.read(file.rows.file()))) {
      in.transferTo(OutputStream.nullOutputStream());
      if (!in.hash().toString().equals(file.rows.sha256())) {
        throw file.damaged();
      }
    } catch (NoSuchFileException _) {
      throw file.damaged();
    }
  }

  /** Returns what the newest backup lists for a table in a named snapshot, or in the present. */
  List<Manifest.Rows> entriesOf(String snapshot, String table) {
    return links.getFirst().files.get(new TableVersion(snapshot, table));
  }

  /** Returns the files, in all links, for which one table's entries in the newest backup stand. */
  List<File> filesOf(List<Manifest.Rows> ofTable) throws IOException {
    List<File> files = new ArrayList<>();
    List<Manifest.Rows> entries = ofTable;
    for (int age = 0; !entries.isEmpty(); age++) {
      BackupFolder folder = links.get(age).folder;
      List<Manifest.Rows> inherited = List.of();
      for (Manifest.Rows entry : entries) {
        if (entry.kind() != Manifest.Rows.Kind.INHERITED) {
          files.add(new File(folder, entry));
          continue;
        } else if (age + 1 < links.size()) {
          inherited = links.get(age + 1).files.get(new TableVersion(entry.file(), entry.table()));
        }
        if (inherited.isEmpty() || Manifest.Rows.total(inherited) != entry.count()) {
          throw Manifest.damaged(folder.addressOf(Manifest.FILE));
        }
      }
      entries = inherited;
    }
    return files;
  }
}
