package org.geoquilt.metadata.label;

import java.util.List;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * What became of a load. One that was aborted leaves no record.
 *
 * @param id that of its lease or, if it was part of an epoch, its ticket
 * @param label null if it was given none
 * @param version the first that shows it; 0 while it runs
 * @param user null while it runs, without a label, and if release 0.1 committed it
 * @param digest null unless the client gave one with the label
 * @param tables as in {@link LoadRequest}; none without a label
 */
public record LoadRecord(
    long id,
    String label,
    State state,
    long version,
    long rows,
    String user,
    String digest,
    List<Long> tables) {
  /** The count of a load that came from a backup of an earlier release. */
  public static final long UNKNOWN_ROWS = -1;

  /** A record is kept for good, so it must stay small. */
  private static final int MAX_TABLES = 100;

  public enum State {
    RUNNING,
    COMMITTED
  }

  public LoadRecord {
    tables = tables.stream().distinct().limit(MAX_TABLES).toList();
  }

  public static LoadRecord committed(long id, long version, LoadRequest request) {
    return request.label() == null || !request.recordsLabel()
        ? new LoadRecord(id, null, State.COMMITTED, version, request.rows(), null, null, List.of())
        : new LoadRecord(
            id,
            request.label(),
            State.COMMITTED,
            version,
            request.rows(),
            request.user(),
            request.digest(),
            request.tables());
  }

  /**
   * Whether this may be the writer's load. Null, as in a record of release 0.1, matches anybody.
   */
  public boolean belongsTo(String writer) {
    return user == null || writer == null || user.equals(writer);
  }

  /**
   * Returns the error for any other write under this load's label. A client takes 23G01 to mean
   * that its rows are stored, so only this load's own user gets that.
   */
  public SqlException refusalFor(String writer) {
    return belongsTo(writer) ? alreadyCommitted() : takenByAnother();
  }

  /** Returns the error for a writer who cannot have sent this load, whose user is not known. */
  public SqlException takenByUnknownUser() {
    return new SqlException(
        SqlState.DUPLICATE_OBJECT,
        "load label \"%s\" was committed by a loader whom an earlier release did not record"
            .formatted(label),
        "Nothing was stored. Unless that load was this one, use another name.",
        null);
  }

  private SqlException takenByAnother() {
    Optional<ProducerLabel> numbered = ProducerLabel.parse(label);
    return new SqlException(
        SqlState.DUPLICATE_OBJECT,
        "%s \"%s\" belongs to another user, \"%s\""
            .formatted(
                numbered.isPresent() ? "producer" : "load label",
                numbered.map(ProducerLabel::producer).orElse(label),
                user),
        "Nothing was stored. Use another name"
            + (numbered.isPresent()
                ? ", or have an administrator CALL system.forget_producer."
                : "."),
        null);
  }

  private SqlException alreadyCommitted() {
    return new SqlException(
        SqlState.LOAD_ALREADY_COMMITTED,
        "load \"%s\" is already committed%s: version %d%s%s"
            .formatted(
                label,
                ProducerLabel.parse(label).isPresent() ? ", as are all before it" : "",
                version,
                rows == UNKNOWN_ROWS ? "" : ", " + rows + " rows",
                user == null ? "" : ", by " + user),
        "Nothing was changed. If this is a retry, its earlier attempt is stored."
            + " To write something else, SET another geoquilt.load_label or RESET it.",
        null);
  }
}
