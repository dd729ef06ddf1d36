package org.geoquilt.session.statement;

/**
 * Decides how many rows of the first table each of the {@link OrderRuns} joins. Runs start small,
 * and grow by the rows that the last one gave, until each worker sorts about a quarter of its
 * budget. A run that exceeds the budget is tried again with fewer.
 */
final class RunSizes {
  /** A task may make so many times the rows of a gather, however small the tables are. */
  private static final int GATHERS_A_TASK = 32;

  /** And so many in a run that should be small. */
  private static final int LEAST_GATHERS_A_TASK = 4;

  /** Tests lower the rows of a gather, and would otherwise get thousands of runs. */
  private static final long LEAST_GATHER_ROWS = 256;

  /** A run aims at so many times the rows of the one before it. */
  private static final int GROWTH = 8;

  /** After a run that gave few rows or none, the first table's rows grow by this much at most. */
  private static final int MOST_GROWTH = 64;

  /** Each row of the first table may have so many matches before the first run fills a gather. */
  private static final int FEARED_MATCHES = 256;

  private final long gather;
  private final long budget;

  /** The most rows at which a run aims. */
  private double aim;

  /** The rows that the next run should give. */
  private double expected;

  /** Every run reads the tables again, so a task may make as many rows as a worker stores. */
  RunSizes(long gatherRows, long storedRows, int workers) {
    gather = Math.max(LEAST_GATHER_ROWS, gatherRows);
    budget = Math.max(GATHERS_A_TASK * gather, storedRows / Math.max(1, workers));
    aim = budget * Math.max(2, workers) / 4.0;
  }

  /** Returns the most rows that a task of the next run may make. A wrong guess so fails early. */
  long budget() {
    return Math.clamp((long) (2 * expected), LEAST_GATHERS_A_TASK * gather, budget);
  }

  /** Notes that the next run is all of a result that should have so many rows. */
  void expectWhole(double rows) {
    expected = rows;
  }

  /** Returns the size of the first run, for a result of so many rows. */
  long first(long firstTableRows, double expectedRows) {
    expected = gather / 4.0;
    return Math.max(1, (long) (firstTableRows * expected / expectedRows));
  }

  /** Returns the size of the first run, after the whole result has exceeded its budget. */
  long firstOfUnknown(long firstTableRows) {
    expected = gather;
    return Math.clamp(firstTableRows / GROWTH, 1, gather / FEARED_MATCHES);
  }

  /** Returns the size of the run after one of this size that gave so many rows. */
  long after(long size, long resultRows) {
    expected = Math.min(aim, (double) GROWTH * Math.max(gather, resultRows));
    return Math.max(1, (long) (size * Math.min(MOST_GROWTH, expected / Math.max(1, resultRows))));
  }

  /** Returns the size with which to try again. The rows may all lie on one worker. */
  long afterExcess(long size) {
    if (budget() == budget) {
      aim = Math.max(budget / 2.0, aim / 2);
    }
    return Math.max(1, size / GROWTH);
  }
}
