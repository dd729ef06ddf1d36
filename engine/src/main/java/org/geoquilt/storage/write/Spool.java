package org.geoquilt.storage.write;

import java.util.Map;

/**
 * Names the sorted rows that one task has left with its worker's {@link Spools}.
 *
 * @param id drawn at random, so that after a restart it names nothing
 * @param firstNumbers for the position of each column in which the rows count from 0, what is added
 *     to it as the rows are fetched
 */
public record Spool(String worker, long write, long id, Map<Integer, Long> firstNumbers) {
  /** Why a replica could not fetch a spool of that worker. */
  public record Loss(String worker, String reason) {}

  public Spool numberedFrom(Map<Integer, Long> numbers) {
    return new Spool(worker, write, id, numbers);
  }
}
