package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.Statement;

/**
 * The hidden bigint column by which a query can read a stored row's id. It is never preferred to
 * anything else of its name. An UPDATE gives a row another id, so it is no key to edit by.
 */
public final class RowIdColumn {
  /**
   * The name that {@code pg_attribute} lists. QGIS draws a table without a key by it, and knows
   * that it must not change rows by it.
   */
  public static final String CTID = "ctid";

  private static final String OID = "oid";

  /** A system table has a hidden column of this name instead, with its own OID. */
  static final String TABLE_OID = "tableoid";

  /** QGIS writes an id as PostgreSQL writes a row's place: a block, and 16 bits of offset. */
  private static final Pattern PLACE = Pattern.compile("\\((\\d{1,14}),(\\d{1,5})\\)");

  private static final int OFFSET_BITS = 16;

  private RowIdColumn() {}

  /**
   * The name by which a query may mean the column. It has none beside a star, which would expand to
   * it too, nor where columns are matched by name.
   */
  static Optional<String> nameIn(List<Token> tokens) {
    if (tokens.stream().anyMatch(token -> token.is("table") || token.is("natural"))
        || IntStream.range(1, tokens.size()).anyMatch(at -> isAllColumns(tokens, at))) {
      return Optional.empty();
    }
    return Stream.of(TABLE_OID, CTID, OID)
        .filter(name -> tokens.stream().anyMatch(token -> token.is(name)))
        .findFirst();
  }

  /** As opposed to a multiplication, or the star of {@code count(*)}. */
  private static boolean isAllColumns(List<Token> tokens, int at) {
    return tokens.get(at).is("*")
        && (tokens.get(at - 1).is(".")
            || at + 1 == tokens.size()
            || Stream.of(",", "from", "into").anyMatch(tokens.get(at + 1)::is));
  }

  /** A query or a cursor, with a number for the place in each {@code ctid = '(block,offset)'}. */
  static Statement.Plannable withPlacesAsIds(Statement.Plannable statement) {
    if (!(statement instanceof Statement.Query || statement instanceof Statement.Declare)) {
      return statement;
    }
    List<Token> tokens = new ArrayList<>(statement.query().tokens());
    for (int at = 2; at < tokens.size(); at++) {
      Matcher place = PLACE.matcher(tokens.get(at).text());
      if (tokens.get(at - 2).is(CTID)
          && tokens.get(at - 1).is("=")
          && tokens.get(at).kind() == Token.Kind.STRING
          && place.matches()) {
        long id = (Long.parseLong(place.group(1)) << OFFSET_BITS) + Long.parseLong(place.group(2));
        tokens.set(at, new Token(Token.Kind.NUMBER, Long.toString(id)));
      }
    }
    return new Statement.Query(tokens);
  }
}
