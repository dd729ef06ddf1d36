package org.geoquilt.client.load;

import com.google.common.base.Throwables;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.geoquilt.error.SqlState;

/**
 * A label's row in {@code system.loads}. The server only refuses a label that has committed, so it
 * is for the client to tell by this row whether the same command has committed it.
 *
 * @param digest null if the load was given none
 * @param tables the present names of the tables that it filled, without those that were dropped
 */
record CommittedLoad(String label, boolean byThisUser, String digest, List<String> tables) {
  private static final String QUERY =
      "SELECT user_name = current_user, digest, tables FROM system.loads"
          + " WHERE label = ? AND state = 'committed'";

  static Optional<CommittedLoad> find(Connection connection, String label) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement(QUERY)) {
      query.setString(1, label);
      try (ResultSet row = query.executeQuery()) {
        if (!row.next()) {
          return Optional.empty();
        }
        List<String> tables = List.of((String[]) row.getArray(3).getArray());
        return Optional.of(new CommittedLoad(label, row.getBoolean(1), row.getString(2), tables));
      }
    }
  }

  /** Whether the server has refused a write because its label has committed. */
  static boolean isCauseOf(Exception failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof SQLException refusal
                    && SqlState.LOAD_ALREADY_COMMITTED.code().equals(refusal.getSQLState()));
  }

  /** Throws unless the load was committed with this digest. Null matches none. */
  void checkDigest(String expected) {
    if (digest == null) {
      throw refusal("by an earlier release or another program, which stored no digest to compare");
    } else if (!digest.equals(expected)) {
      throw refusal(
          !byThisUser
              ? "by another user"
              : "with other files, or with other options or numbers of writers or machines");
    }
  }

  /** Throws unless this user committed it, and the tables that it filled still have these names. */
  void checkUserAndTables(List<String> targets) {
    if (!byThisUser) {
      throw refusal("by another user");
    }
    for (String target : targets) {
      if (!tables.contains(target)) {
        throw refusal(
            "for another table than " + target + ", or one that was renamed or dropped since");
      }
    }
  }

  private IllegalArgumentException refusal(String how) {
    return new IllegalArgumentException(
        "nothing was loaded: the label %s is already committed, %s".formatted(label, how));
  }
}
