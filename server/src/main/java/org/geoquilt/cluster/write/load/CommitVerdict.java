package org.geoquilt.cluster.write.load;

import java.util.Map;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * A committer's answer to a {@link SmallLoad}. After all but the first two, it has not committed.
 */
public sealed interface CommitVerdict {
  /** It has committed. The map has the id of its first new row for each table, if that is known. */
  record Committed(long version, Map<Long, Long> firstRowIds) implements CommitVerdict {}

  /** It may have committed, or may do so yet. The catalog's fence settles that. */
  record InDoubt() implements CommitVerdict {}

  /** It can never commit. */
  record Refused(SqlState state, String message, String hint) implements CommitVerdict {
    public static Refused of(SqlException error) {
      return new Refused(error.state(), error.getMessage(), error.hint());
    }

    SqlException toException() {
      return new SqlException(state, message, hint, null);
    }
  }

  /** Its token was revoked. It may be sent again with this one. */
  record Fenced(long token) implements CommitVerdict {}

  /** The committer does not know all that was written since the load's checks. */
  record Outdated() implements CommitVerdict {}

  /** A definition or a user has changed since its rights were checked, so they must be again. */
  record RightsOutdated() implements CommitVerdict {}

  /** The committer cannot reach the catalog. That is its own fault, and says nothing of others. */
  record CatalogMissed(Refused error) implements CommitVerdict {}

  /** The catalog is full. Its sender waits for room, so that the committer holds up nobody. */
  record NoRoom() implements CommitVerdict {}

  /** It must take a {@link Turn}, and so finds the exact error if there is one. */
  record Declined() implements CommitVerdict {}
}
