package org.geoquilt.client.load;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.geoquilt.client.TextResults;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.data.type.DateOrder;

/**
 * Finds the order of dates that a user has chosen for PostgreSQL's clients. The session's own
 * {@code DateStyle} cannot tell: the driver overrides it, and its default is nobody's choice.
 */
public final class DateStyles {
  private static final Pattern OPTION = Pattern.compile("(?i)datestyle=((?:\\\\.|\\S)++)");
  private static final Pattern ORDER =
      Pattern.compile("\\b(DMY|EURO(PEAN)?|GERMAN|MDY|US|NONEURO(PEAN)?|YMD)\\b");

  /** The user's own settings come first, then those of its groups, then those of all roles. */
  private static final String ROLE_SETTINGS =
      """
      SELECT unnest(s.setconfig) FROM pg_db_role_setting s, pg_roles me
      WHERE me.rolname = session_user AND (s.setrole IN (me.oid, 0)
        OR (s.setrole, me.oid) IN (SELECT roleid, member FROM pg_auth_members))
      ORDER BY s.setrole <> me.oid, s.setrole = 0""";

  private DateStyles() {}

  /** The order in PGDATESTYLE or else in PGOPTIONS, as for libpq; or null. */
  public static DateOrder ofVariables(Map<String, String> environment) {
    DateOrder own = orderIn(environment.getOrDefault("PGDATESTYLE", ""));
    return own != null
        ? own
        : OPTION
            .matcher(environment.getOrDefault("PGOPTIONS", ""))
            .results()
            .map(option -> orderIn(option.group(1)))
            .filter(Objects::nonNull)
            .reduce((_, last) -> last)
            .orElse(null);
  }

  /** The same files, read in the order of the role's setting if nothing else has given one. */
  static List<InputFile> applyRole(List<InputFile> files, Connection connection)
      throws SQLException {
    DateOrder order =
        TextResults.values(connection, ROLE_SETTINGS).stream()
            .filter(setting -> OPTION.matcher(setting).lookingAt())
            .map(DateStyles::orderIn)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    return order == null
        ? files
        : files.stream().map(file -> file.with(file.hints().values().orInOrder(order))).toList();
  }

  private static DateOrder orderIn(String style) {
    return ORDER
        .matcher(style.toUpperCase(Locale.ROOT))
        .results()
        .map(
            word ->
                switch (word.group()) {
                  case "DMY", "EURO", "EUROPEAN", "GERMAN" -> DateOrder.DMY;
                  case "YMD" -> DateOrder.YMD;
                  default -> DateOrder.MDY;
                })
        .reduce((_, last) -> last)
        .orElse(null);
  }
}
