package org.geoquilt.storage.write;

/**
 * Names the sorted rows that one task has left with its worker's {@link Spools}.
 *
 * @param id drawn at random, so that after a restart it names nothing
 * @param serial the column in which its rows count from 0, or -1
 * @param firstNumber what is added to that column as the rows are fetched
 */
public record Spool(String worker, long write, long id, int serial, long firstNumber) {
  /** Why a replica could not fetch a spool of that worker. */
  public record Loss(String worker, String reason) {}

  public Spool numberedFrom(long first) {
    return new Spool(worker, write, id, serial, first);
  }
}
