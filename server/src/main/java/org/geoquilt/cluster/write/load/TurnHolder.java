package org.geoquilt.cluster.write.load;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.geoquilt.cluster.timing.WriteStep;
import org.geoquilt.metadata.CommitOrder;

/**
 * A {@link Turn}, as its load sees it. It asks for little time, so that a holder that hangs is soon
 * passed over, and for twice as much whenever that was too little, so that a slow one still
 * commits. For one thread.
 */
public final class TurnHolder implements CommitOrder, AutoCloseable {
  private static final Duration SHORTEST = Duration.ofMillis(250);
  private static final Duration LONGEST_COMMIT = Duration.ofSeconds(16);
  private static final Duration LONGEST_SEARCH = Duration.ofMinutes(2);

  /**
   * A load that has lost so many races within its turns has a rival that heeds none, such as a
   * second committer. It then claims priority in the catalog too.
   */
  private static final int MOST_LOST_IN_TURN = 3;

  private final Committers committers;
  private final LoadPreparation preparation;
  private final Turn.Scope scope;
  private final LongSupplier clock;

  /** The committer may change between the stages, so each request is ended where it went. */
  private final List<Runnable> endings = new ArrayList<>();

  private long id;
  private Duration commitAllowance = SHORTEST;
  private boolean isCommitting;
  private long deadline;
  private int lostInTurn;
  private Runnable endOfClaim = () -> {};

  /** The clock counts nanoseconds. */
  public TurnHolder(
      Committers committers, LoadPreparation preparation, Turn.Scope scope, LongSupplier clock) {
    this.committers = committers;
    this.preparation = preparation;
    this.scope = scope;
    this.clock = clock;
  }

  /** Returns once it may search undisturbed. The last such search took so long. */
  void takeToSearch(Duration last) {
    take(Turn.Stage.SEARCH, Comparators.min(SHORTEST.plus(last.multipliedBy(2)), LONGEST_SEARCH));
  }

  /** Returns once it may make an attempt to commit, which is at once if it has time left. */
  @Override
  public void awaitTurn() {
    if (isCommitting && clock.getAsLong() - deadline >= 0) {
      close();
      commitAllowance = Comparators.min(commitAllowance.multipliedBy(2), LONGEST_COMMIT);
    }
    if (!isCommitting) {
      take(Turn.Stage.COMMIT, commitAllowance);
      isCommitting = true;
      deadline = clock.getAsLong() + commitAllowance.toNanos();
    } else {
      lostInTurn++;
    }
    if (lostInTurn >= MOST_LOST_IN_TURN) {
      endOfClaim = preparation.claimPriority();
    }
  }

  @Override
  public void leave() {
    close();
  }

  private void take(Turn.Stage stage, Duration allowance) {
    id = isHeld() ? id : ThreadLocalRandom.current().nextLong();
    try (WriteStep.Span _ = WriteStep.TURN.begin()) {
      endings.add(committers.awaitTurn(new Turn(id, stage, scope, allowance.toNanos())));
    }
  }

  boolean isHeld() {
    return !endings.isEmpty();
  }

  /** Ends the turn, if it has one. Another may be taken afterwards. It never fails. */
  @Override
  public void close() {
    endings.forEach(Runnable::run);
    endings.clear();
    isCommitting = false;
    endOfClaim.run();
    endOfClaim = () -> {};
  }
}
