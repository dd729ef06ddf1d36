package org.geoquilt.cluster.health;

import org.geoquilt.cluster.health.GatewayMonitor.Verdict;

/**
 * What one gateway knows of another's health. Time is counted in the observer's own ticks, so a
 * pause of the observer accuses nobody. Thread-safe.
 */
final class GatewayState {
  /** A gateway that has always been prompt is silent after so many ticks without an answer. */
  static final int LEAST_PATIENCE = 5;

  /** The first answer may need a new connection, and code that is not loaded yet. */
  static final int MOST_PATIENCE = 20;

  /** A wrong verdict of this kind can fail a transaction, so it outlasts a long collection. */
  static final int TICKS_UNTIL_LOST = 24;

  /** One call may fail with its connection, but the next then opens another. */
  private static final int REFUSALS_UNTIL_LOST = 2;

  private static final int TICKS_BETWEEN_PROBES = 2;

  /** The watch ends when nobody has asked for a verdict for so long. */
  private static final int TICKS_OF_INTEREST = 200;

  /** The patience that a slow answer has earned shrinks by one tick in so many. */
  private static final int TICKS_TO_FORGET = 20;

  private boolean watched;
  private int idleTicks;
  private int ticks;
  private int probedAt;
  private boolean probing;
  private boolean unanswered;
  private int silentTicks;
  private int refusals;
  private int patience = MOST_PATIENCE;
  private boolean known;
  private boolean stuck;
  private boolean cutOff;
  private boolean heardSinceOwnCut;

  /** Notes that somebody wants a verdict. Returns whether the caller must start the ticks. */
  synchronized boolean beginWatch() {
    idleTicks = 0;
    if (watched) {
      return false;
    }
    watched = true;
    probedAt = ticks - TICKS_BETWEEN_PROBES;
    forgive();
    stuck = false;
    cutOff = false;
    heardSinceOwnCut = false;
    return true;
  }

  /** Counts one tick, and returns whether the watch goes on. */
  synchronized boolean tick() {
    silentTicks += unanswered ? 1 : 0;
    if (++ticks % TICKS_TO_FORGET == 0 && known && !unanswered) {
      patience = Math.max(LEAST_PATIENCE, patience - 1);
    }
    watched = ++idleTicks < TICKS_OF_INTEREST;
    return watched;
  }

  /** Returns whether a probe is due. If so, it counts as sent. */
  synchronized boolean beginProbe() {
    if (probing || ticks - probedAt < TICKS_BETWEEN_PROBES) {
      return false;
    }
    probing = true;
    unanswered = true;
    probedAt = ticks;
    return true;
  }

  /** Takes in a probe's answer. Returns the ticks of silence if it was judged silent, or else 0. */
  synchronized int answered(boolean isStuck) {
    int judged = refusals == 0 && silentTicks >= patience ? silentTicks : 0;
    // A gateway that is short of processors was slow to answer the last time too.
    patience = Math.clamp(2L * silentTicks, known ? patience : LEAST_PATIENCE, MOST_PATIENCE);
    known = true;
    heardSinceOwnCut = true;
    probing = false;
    stuck = isStuck;
    forgive();
    return judged;
  }

  /** Notes a probe that got no answer. A refused one failed before its time limit. */
  synchronized void failed(boolean refused) {
    probing = false;
    refusals = refused ? refusals + 1 : 0;
  }

  /** Notes whether it fails to reach a worker that it needs, and that the observer reaches. */
  synchronized void noteCutOff(boolean isCutOff) {
    cutOff = isCutOff;
  }

  /** Notes that the observer itself hears nobody just now. */
  synchronized void noteOwnCut() {
    heardSinceOwnCut = false;
  }

  /** Whether it has answered since then, so that the link to it is known to be back. */
  synchronized boolean wasHeardSinceOwnCut() {
    return heardSinceOwnCut;
  }

  /** The counts begin anew. A link that has long been dead fails its calls as a refusal would. */
  synchronized void forgetSilence() {
    silentTicks = 0;
    refusals = 0;
  }

  private void forgive() {
    unanswered = false;
    silentTicks = 0;
    refusals = 0;
  }

  /** Returns after how many ticks without an answer it counts as silent. */
  synchronized int patience() {
    return patience;
  }

  synchronized Verdict verdict() {
    if (refusals >= REFUSALS_UNTIL_LOST || silentTicks >= TICKS_UNTIL_LOST) {
      return Verdict.LOST;
    } else if (silentTicks >= patience) {
      return Verdict.SILENT;
    }
    return stuck || cutOff ? Verdict.UNFIT : Verdict.WELL;
  }
}
