package org.geoquilt.metadata.zookeeper;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.PurgeTxnLog;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.persistence.Util;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.geoquilt.storage.disk.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory in which one ZooKeeper server keeps its copy of the metadata store. */
public record ZooKeeperDirectory(Path directory) {
  private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperDirectory.class);

  /** The least that ZooKeeper allows. */
  private static final int SNAPSHOTS_KEPT = 3;

  private static final String DAMAGED = "damaged";

  static {
    EmbeddedZooKeeper.configureProcess();
  }

  private Path data() {
    return directory.resolve(FileTxnSnapLog.version + FileTxnSnapLog.VERSION);
  }

  private Path epochFile() {
    return data().resolve(QuorumPeer.CURRENT_EPOCH_FILENAME);
  }

  private FileTxnSnapLog open() throws IOException {
    return new FileTxnSnapLog(directory.toFile(), directory.toFile());
  }

  /** What the files' names and the last log claim. It only reads, so the server may be running. */
  public LogPosition position() {
    if (!Files.exists(epochFile())) {
      return LogPosition.EMPTY;
    }
    try {
      return new LogPosition(
          readEpoch(epochFile()), Math.max(lastSnapshot(), open().getLastLoggedZxid()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long lastSnapshot() throws IOException {
    File snapshot = open().findMostRecentSnapshot();
    return snapshot == null
        ? 0
        : Util.getZxidFromName(snapshot.getName(), FileSnap.SNAPSHOT_FILE_PREFIX);
  }

  /**
   * What the copy really holds, or nothing if it is damaged. One that has only lost its end is
   * merely old, and an empty one is the oldest. No server may be running.
   */
  public Optional<StoreImage> examine() {
    try {
      if (!Files.exists(data())) {
        return Optional.of(new StoreImage(new DataTree(), 0));
      }
      cutTornTail();
      DataTree tree = replay();
      long last = tree.lastProcessedZxid;
      if (last < lastSnapshot()) {
        throw new IOException("the last snapshot is damaged, and the log ends before it");
      }
      return Optional.of(new StoreImage(tree, checkedEpoch(ZxidUtils.getEpochFromZxid(last))));
    } catch (IOException | RuntimeException e) {
      LOG.error("this copy of the catalog is damaged: {}", directory, e);
      return Optional.empty();
    }
  }

  /**
   * A record that was being synced when the power failed was never acknowledged by this server. All
   * servers write it at the same moment, so no other copy may be whole.
   */
  private void cutTornTail() throws IOException {
    for (Path path : files("log").reversed()) {
      LogFile log = new LogFile(path);
      switch (log.tail()) {
        case CLEAN -> {}
        case TORN -> {
          LOG.warn("cutting off the torn end of {}", path);
          log.cutAtFirstBadRecord();
        }
        // ZooKeeper would take zeros, or a bad length, for the end of the log.
        case DAMAGED -> throw new IOException(path + " has a bad record among synced ones");
      }
      // A log that was begun but holds nothing is gone now, and was synced with the one before.
      if (Files.exists(path)) {
        return;
      }
    }
  }

  /** The files whose names are a match, a dot and a transaction, in the order of those. */
  private List<Path> files(String kinds) throws IOException {
    try (Stream<Path> files = Files.list(data())) {
      return files
          .filter(file -> file.getFileName().toString().matches(kinds + "\\.\\p{XDigit}{1,15}"))
          .sorted(
              Comparator.comparing(
                      (Path file) -> Long.valueOf(MoreFiles.getFileExtension(file), 16))
                  .thenComparing(Comparator.naturalOrder()))
          .toList();
    }
  }

  /**
   * Cuts a damaged copy back to the latest state that can be verified, which may be the empty one.
   * All its files are first kept beside it, as {@link #setAside} keeps them.
   */
  public Optional<StoreImage> salvage() {
    try {
      List<Path> files = files("(log|snapshot)");
      keepCopy(DAMAGED);
      // Without the epochs' files, it claims no later epoch than its log has.
      for (Path file : MoreFiles.listFiles(data())) {
        if (!files.contains(file)) {
          Files.delete(file);
        }
      }
      for (Path log : files("log")) {
        new LogFile(log).cutAtFirstBadRecord();
      }
      Optional<StoreImage> copy = examine();
      for (Path newest : files.reversed()) {
        if (copy.isEmpty() && Files.deleteIfExists(newest)) {
          copy = examine();
        }
      }
      return copy;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * ZooKeeper syncs its log but not its snapshots, and cannot start from a log alone. So power that
   * is lost soon after a cluster was created tears the only snapshot of every copy. That first one
   * is empty, so it is written again here, and the replay shows whether the log goes back to it.
   */
  private DataTree replay() throws IOException {
    FileTxnSnapLog files = open();
    try {
      if (files.findMostRecentSnapshot() == null) {
        files.save(new DataTree(), new ConcurrentHashMap<>(), true);
      }
      return LogReplay.tree(files);
    } finally {
      files.close();
    }
  }

  /** Gives an empty copy its first snapshot, and syncs it all, before a server logs anything. */
  void prepare() throws IOException {
    if (open().findMostRecentSnapshot() == null) {
      replay();
    }
    // Earlier releases synced an ended log together with its successor, so both may have failed.
    for (Path log : Iterables.limit(files("log").reversed(), 2)) {
      new LogFile(log).writeAgain();
    }
    sync();
  }

  /** Syncs every file, and the directories that lead to them. */
  private void sync() throws IOException {
    List<Path> paths;
    try (Stream<Path> files = Files.list(data())) {
      paths = new ArrayList<>(files.toList());
    }
    Path node = directory.toAbsolutePath().getParent();
    paths.addAll(List.of(data(), directory, node, node.resolve("..")));
    for (Path path : paths) {
      try {
        DurableFiles.sync(path);
      } catch (NoSuchFileException | AccessDeniedException e) {
        LOG.debug("{} has been renamed meanwhile, or is not ours", path, e);
      }
    }
  }

  /** The epochs' files have no checksum. ZooKeeper would stop at what this finds. */
  private long checkedEpoch(long logged) throws IOException {
    long current = Files.exists(epochFile()) ? readEpoch(epochFile()) : logged;
    Path interrupted = data().resolve(QuorumPeer.CURRENT_EPOCH_FILENAME + ".tmp");
    if (current < logged && Files.exists(interrupted)) {
      current = readEpoch(interrupted);
    }
    long accepted = Files.exists(acceptedEpochFile()) ? readEpoch(acceptedEpochFile()) : logged;
    if (current < logged || accepted < current) {
      throw new IOException(
          "epochs out of order: %d logged, %d current, %d accepted"
              .formatted(logged, current, accepted));
    }
    return current;
  }

  /**
   * Whether a whole copy had better be replaced, if the others can do without it. It has accepted a
   * later epoch than it has joined, and would turn every leader away if that number is damaged.
   */
  public boolean isInDoubt() {
    try {
      return Files.exists(acceptedEpochFile())
          && readEpoch(acceptedEpochFile()) > position().epoch();
    } catch (IOException e) {
      return true;
    }
  }

  private Path acceptedEpochFile() {
    return data().resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME);
  }

  /** Like ZooKeeper, it takes the first line as it is. */
  private static long readEpoch(Path file) throws IOException {
    return Long.parseLong(Files.readString(file).lines().findFirst().orElse(""));
  }

  /** Leaves a damaged copy empty, and returns where its files are kept. */
  public Path setAside() {
    return moveTo(DAMAGED);
  }

  /** Leaves a copy of another history empty, and returns where its files are kept. */
  public Path supersede() {
    return moveTo("superseded");
  }

  private Path moveTo(String kind) {
    try {
      return Files.move(data(), unusedName(kind));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Only an operator deletes what is kept under such a name. */
  private Path unusedName(String kind) {
    Path kept = directory.resolve(kind + "-1");
    for (int count = 2; Files.exists(kept); count++) {
      kept = directory.resolve(kind + "-" + count);
    }
    return kept;
  }

  /** Call it before any file is cut or deleted, so that a full disk or a crash loses none. */
  private void keepCopy(String kind) throws IOException {
    Path kept = Files.createDirectory(unusedName(kind));
    for (Path file : MoreFiles.listFiles(data())) {
      DurableFiles.sync(Files.copy(file, kept.resolve(file.getFileName())));
    }
    DurableFiles.sync(kept);
    DurableFiles.sync(directory);
  }

  /**
   * Edits a whole copy without changing its position. No server may be running, and every other
   * server's copy must get the same edit. The earlier files are kept.
   */
  public void rewrite(List<StoreOperation> edit) {
    try {
      DataTree tree = replay();
      StoreRewrite.apply(tree, edit);
      keepCopy("original");
      Path draft = directory.resolve("draft");
      new FileSnap(directory.toFile())
          .serialize(tree, StoreRewrite.sessions(tree), draft.toFile(), true);
      Path snapshot = data().resolve(Util.makeSnapshotName(tree.lastProcessedZxid));
      Files.move(draft, snapshot, StandardCopyOption.ATOMIC_MOVE);
      sync();
      // If that snapshot were damaged, a start would fall back on these and undo the edit.
      for (Path earlier : files("(log|snapshot)")) {
        if (!earlier.equals(snapshot)) {
          Files.delete(earlier);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (KeeperException e) {
      throw new IllegalArgumentException("the edit does not fit the copy in " + directory, e);
    }
  }

  /** Deletes old snapshots, and the logs that only they need. */
  public void purge() {
    try {
      // The snapshots that stay must be on the disk before what they replace is gone.
      sync();
      PurgeTxnLog.purge(directory.toFile(), directory.toFile(), SNAPSHOTS_KEPT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
