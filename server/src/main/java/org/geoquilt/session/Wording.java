package org.geoquilt.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.statement.Statement;

/**
 * What a load's label needs of a statement's words, where its parsed form does not keep them.
 *
 * @param digest the same whatever the spaces, comments and case. It is stored with the label
 * @param retypes whether it gives a column another type
 * @param dropsColumn whether it is an ALTER TABLE that does
 * @param newNames the one that it gives a table by RENAME TO, if any
 * @param characters about what a transaction keeps of it
 */
public record Wording(
    String digest, boolean retypes, boolean dropsColumn, List<String> newNames, int characters) {
  private static final Pattern RETYPING =
      Pattern.compile(" alter (column )?(\"[^\"]*\"|\\S+) (set data )?type | updategeometrysrid ");
  private static final Pattern DROPPING =
      Pattern.compile(" drop (?!(constraint|default|not null|identity|expression)( |$))");

  /** Null unless the statement is a definition, a step of a restore or a TRUNCATE. */
  static Wording of(Statement statement, List<Token> tokens) {
    if (!(statement instanceof Statement.Definition
        || statement instanceof Statement.Restoration
        || statement instanceof Statement.Truncate)) {
      return null;
    }
    // Earlier releases could retry a CREATE TABLE AS only with these words added.
    String words =
        Token.written(tokens).replaceFirst("^create table if not exists ", "create table ");
    return new Wording(
        Hashing.sha256().hashString(words, UTF_8).toString(),
        RETYPING.matcher(words).find(),
        statement instanceof Statement.AlterTable && DROPPING.matcher(words).find(),
        IntStream.range(2, tokens.size())
            .filter(i -> tokens.get(i - 2).is("rename") && tokens.get(i - 1).is("to"))
            .mapToObj(i -> tokens.get(i).text())
            .toList(),
        isKept(statement) ? words.length() : 0);
  }

  /** A query that is only run is not. A restore is an administrator's, and has its own limit. */
  private static boolean isKept(Statement statement) {
    return switch (statement) {
      case Statement.Temporary temporary -> isKept(temporary.creation());
      case Statement.CreateTableAs _, Statement.Restoration _ -> false;
      default -> true;
    };
  }
}
