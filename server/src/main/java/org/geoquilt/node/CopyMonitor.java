package org.geoquilt.node;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.WriteMark;
import org.geoquilt.metadata.zookeeper.Leadership;
import org.geoquilt.metadata.zookeeper.StoreImage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the cluster how a coordinator's copy of the catalog is: whether it votes, and has room. */
final class CopyMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(CopyMonitor.class);

  private static final Duration VOTE_PAUSE = Duration.ofSeconds(1);
  private static final Duration SPACE_PAUSE = Duration.ofMillis(200);
  private static final Duration SYNC_LIMIT = Duration.ofSeconds(2);
  private static final Duration SYNC_POLL = Duration.ofMillis(5);

  /** The controller holds the versions again, decoded, and transactions in flight need room too. */
  private static final long MOST_BYTES = Runtime.getRuntime().maxMemory() / 6;

  private final Node node;
  private final QuorumRejoin own;
  private Optional<Leadership> term = Optional.empty();
  private VoteWatch votesInTerm;

  private CopyMonitor(Node node, QuorumRejoin own) {
    this.node = node;
    this.own = own;
  }

  /** For a coordinator whose copy has caught up. */
  static CopyMonitor start(Node node, QuorumRejoin own) {
    CopyMonitor monitor = new CopyMonitor(node, own);
    VoteWatch votes =
        new VoteWatch(monitor::applied, monitor::hasVotedFor, monitor::tryWrite, System.nanoTime());
    node.repeat(
        "watch its vote", VOTE_PAUSE, () -> node.reportSickness(votes.check(System.nanoTime())));
    node.repeat("measure the catalog", SPACE_PAUSE, monitor::reportSpace);
    node.repeat("make room in the catalog", SPACE_PAUSE, monitor::makeRoom);
    node.repeat("watch its term", VOTE_PAUSE, monitor::stopIfLeadingWithoutDisk);
    return monitor;
  }

  /** Whether its disk has this write, or has it in a moment. */
  boolean isCurrent(WriteMark mark) {
    long deadline = System.nanoTime() + SYNC_LIMIT.toNanos();
    if (!await(() -> own.read(mark::isIn).orElse(false), deadline)) {
      return false;
    }
    long committed = applied();
    return await(() -> hasVotedFor(committed), deadline);
  }

  private boolean await(BooleanSupplier condition, long deadline) {
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0 || !node.pause(SYNC_POLL)) {
        return false;
      }
    }
    return true;
  }

  private long applied() {
    return own.read(copy -> copy.position().transaction()).orElse(0L);
  }

  private boolean hasVotedFor(long transaction) {
    return own.isInQuorum() && own.hasSynced(transaction);
  }

  private void tryWrite() {
    try {
      if (node.catalog().isConnected()) {
        node.catalog().mark();
      }
    } catch (SqlException e) {
      LOG.debug("{} cannot write to the catalog", node.name(), e);
    }
  }

  /** None while it is out of the quorum: it does not shrink then, and must not stop the others. */
  private long bytes() {
    return own.read(StoreImage::bytes).filter(_ -> own.isInQuorum()).orElse(0L);
  }

  private void reportSpace() {
    node.catalog().space().report(bytes(), MOST_BYTES);
  }

  /** Loads wait meanwhile, so few readers can be in need of a spare version. */
  private void makeRoom() {
    if (bytes() > MOST_BYTES) {
      node.catalog().trimVersions(0);
    }
  }

  /**
   * A leader's disk may yet get every version since its last sync, so all of those are pinned. Each
   * term is watched anew, since a server is also sick after a time without a quorum.
   */
  private void stopIfLeadingWithoutDisk() {
    Optional<Leadership> now = own.leadership();
    if (!now.equals(term)) {
      term = now;
      votesInTerm = new VoteWatch(this::applied, this::hasVotedFor, () -> {}, System.nanoTime());
    } else if (now.isPresent()
        && votesInTerm.check(System.nanoTime()).isPresent()
        && bytes() > MOST_BYTES / 2) {
      node.fail("its disk hangs, and the catalog would fill up if it went on leading");
    }
  }
}
