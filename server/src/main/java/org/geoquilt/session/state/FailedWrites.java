package org.geoquilt.session.state;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadScript;
import org.geoquilt.metadata.LoadSignature;

/**
 * Record and replay of the writes that failed after a savepoint. The client went back from them, so
 * its retry sends the same load only if exactly these fail again, whatever the tables are by then.
 */
final class FailedWrites {
  /** They are stored with the label. */
  private static final int MOST = 16;

  /** In place of a position: some bad rows have found no room. */
  private static final long MORE_BAD_ROWS = 0;

  private final Map<Long, String> states = new HashMap<>();

  /** Of those that find no room, only each SQLSTATE is kept, once. */
  void note(long position, SqlException failure) {
    states.put(states.size() < MOST ? position : anywhere(failure), failure.state().code());
  }

  /** In place of a position. */
  private static long anywhere(SqlException failure) {
    return Long.parseLong(failure.state().code(), Character.MAX_RADIX);
  }

  /** Such a row mostly fails by itself, so it leaves room for the other failures. */
  void noteBadRow(long position, SqlException failure) {
    if (states.size() < MOST / 2) {
      note(position, failure);
    } else {
      states.put(MORE_BAD_ROWS, failure.state().code());
    }
  }

  /** Whether the earlier load is known to have had no bad row at this place. */
  static boolean hadGoodRows(LoadRecord earlier, long position) {
    return earlier.isTraced()
        && !of(earlier).containsKey(position)
        && !of(earlier).containsKey(MORE_BAD_ROWS);
  }

  void forget(long position) {
    states.remove(position);
  }

  LoadSignature addTo(LoadSignature signature) {
    return signature.scripted(script -> script.failing(states));
  }

  /** Whether writes have failed in it in this way, at places that it does not list. */
  static boolean lacksSomeLike(SqlException failure, LoadRecord earlier) {
    return of(earlier).containsKey(anywhere(failure));
  }

  /** The error that the earlier load got at this place, if any. */
  static Optional<SqlException> replay(LoadRecord earlier, long position) {
    String code = of(earlier).get(position);
    return Arrays.stream(SqlState.values())
        .filter(state -> state.code().equals(code))
        .findFirst()
        .map(
            state ->
                new SqlException(
                    state,
                    "this statement failed when load \"" + earlier.label() + "\" was first sent"));
  }

  private static Map<Long, String> of(LoadRecord earlier) {
    return earlier
        .signature()
        .flatMap(LoadSignature::script)
        .map(LoadScript::failures)
        .orElse(Map.of());
  }
}
