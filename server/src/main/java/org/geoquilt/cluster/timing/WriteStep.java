package org.geoquilt.cluster.timing;

import java.util.function.ObjDoubleConsumer;

/**
 * What a write may spend its time on. A step inside another counts only as the inner one, so the
 * steps add up to the whole. A load is visible once it has committed, so there is no step for that.
 */
public enum WriteStep {
  /** Parsing, planning, and whatever has no step of its own. */
  OTHER((event, millis) -> event.other = millis),
  /** The wait for the client's rows, or for the next statement of its block. */
  CLIENT((event, millis) -> event.client = millis),
  /** The wait for a share of the gateway's processors. */
  PROCESSOR((event, millis) -> event.processor = millis),
  /** Asking the catalog whether its label has committed. */
  LABEL((event, millis) -> event.label = millis),
  SNAPSHOT((event, millis) -> event.snapshot = millis),
  LOCKS((event, millis) -> event.locks = millis),
  /** The wait of its queries at the gateway's admission control. */
  ADMISSION((event, millis) -> event.admission = millis),
  /** Its queries, such as the search for the rows that it changes. */
  LOOKUP((event, millis) -> event.lookup = millis),
  /** The wait for the committer's verdicts. */
  COMMITTER((event, millis) -> event.committer = millis),
  /** What it does between two attempts at an epoch, such as settling a doubt. */
  RETRY((event, millis) -> event.retry = millis),
  /** Replicating and committing outside any epoch. */
  OWN_COMMIT((event, millis) -> event.ownCommit = millis),
  TURN((event, millis) -> event.turn = millis),
  /** The wait for the workers to merge what it has committed. */
  MERGING((event, millis) -> event.merging = millis);

  /** A step in progress. */
  public interface Span extends AutoCloseable {
    @Override
    void close();
  }

  @SuppressWarnings("ImmutableEnumChecker")
  final ObjDoubleConsumer<WriteEvent> field;

  WriteStep(ObjDoubleConsumer<WriteEvent> field) {
    this.field = field;
  }

  /** Counts this thread's time as this step until the span is closed. */
  public Span begin() {
    return WriteTimeline.enter(this);
  }
}
