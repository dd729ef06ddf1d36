package org.geoquilt.sql.parser;

import static org.geoquilt.catalog.TableRule.Sequence.usualName;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * The grammar of sequences. There are no sequences apart from tables. What dumps and GDAL say about
 * the sequence of a serial column is understood, if it has the name that PostgreSQL gives it, and
 * all else is refused.
 */
final class SequenceGrammar {
  private static final Pattern UNUSUAL_OPTION =
      Pattern.compile(
          "\\b(start|increment|minvalue)( with| by)? (\\+ )?(-|[02-9]|1\\d)"
              + "|\\brestart\\b|(?<!no )\\b(maxvalue|cycle)\\b");

  /** What is between the quotes of a literal, as {@link Token#written} writes it. */
  private static final String TEXT = "(?:[^']++|'')*+";

  private static final String SETVAL =
      "(?s)select (?:pg_catalog \\. )?setval \\( (?:'(?<sequence>%1$s)'(?: :: regclass)?"
              .formatted(TEXT)
          + "|pg_get_serial_sequence \\( '(?<table>%1$s)' , '(?<column>%1$s)' \\)) , "
              .formatted(TEXT);
  private static final Pattern SET_TO_NUMBER =
      Pattern.compile(SETVAL + "(?<number>\\d+)(?: , (?<used>true|false))? \\)");
  private static final String NAME = "(?:[\\w$\\P{ASCII}]+|\"(?:[^\"]++|\"\")*+\")";
  private static final String GREATEST = "max \\( (?<of>" + NAME + ") \\)";
  private static final String FROM = " from (?<from>" + NAME + "(?: \\. " + NAME + ")?)";

  /** Of the column's own values, this asks for nothing: its counter is always past them. */
  private static final List<Pattern> SET_TO_GREATEST =
      List.of(
          Pattern.compile(SETVAL + GREATEST + " \\)" + FROM + "(?: where .*)?"),
          Pattern.compile(SETVAL + "\\( select " + GREATEST + FROM + " \\) \\)"));

  private static final Pattern NEXT_VALUE =
      Pattern.compile("nextval \\( '(" + TEXT + ")'(?: :: regclass)? \\)");

  private SequenceGrammar() {}

  /** CREATE SEQUENCE or ALTER SEQUENCE. */
  static Statement definition(String tag, Tokens tokens) {
    requireUsual(tokens.rest());
    tokens.expect("sequence");
    boolean mayExist = tokens.accept("if", "not", "exists");
    tokens.accept("if", "exists");
    String name = TableName.parse(tokens).name();
    if (tokens.accept("rename", "to")) {
      return new Statement.RenameSequence(name, tokens.name());
    }
    List<String> owner = List.of();
    while (!tokens.atEnd()) {
      if (tokens.accept("owned", "by")) {
        owner = tokens.dottedName();
      } else {
        tokens.skip();
      }
    }
    // One that is made with an owner has not outlived that.
    if (tag.equals("CREATE SEQUENCE") && (!mayExist || owner.size() > 1)) {
      return new Statement.CreateSequence(name);
    } else if (tag.equals("ALTER SEQUENCE") && !owner.isEmpty()) {
      return new Statement.OwnSequence(name, owner.size() > 1 ? owner.get(owner.size() - 2) : null);
    }
    return DdlGrammar.withoutEffect(tag, List.of(), tokens);
  }

  static void requireUsual(List<Token> options) {
    if (UNUSUAL_OPTION.matcher(Token.written(options)).find()) {
      throw SqlException.unsupported("a sequence that does anything but count from 1 by 1");
    }
  }

  /** The sequence that a default counts with. */
  static String countedBy(String columnDefault) {
    Matcher call = NEXT_VALUE.matcher(columnDefault);
    if (!call.matches()) {
      throw SqlException.unsupported("computing with nextval");
    }
    return name(unquoted(call.group(1)));
  }

  /** As QGIS evaluates a default. No other query can call {@code nextval}. */
  static Optional<Statement> nextval(Tokens tokens) {
    if (!tokens.at("select", "nextval", "(")) {
      return Optional.empty();
    }
    Matcher call = NEXT_VALUE.matcher(Token.written(tokens.rest().stream().skip(1).toList()));
    if (!call.matches()) {
      return Optional.empty();
    }
    tokens.skipRest();
    return Optional.of(new Statement.NextVal(name(unquoted(call.group(1)))));
  }

  static boolean callsSetval(List<Token> statement) {
    for (int i = 1; i < statement.size(); i++) {
      if (statement.get(i - 1).names("setval") && statement.get(i).is("(")) {
        return true;
      }
    }
    return false;
  }

  static Statement setval(Tokens tokens) {
    String text = Token.written(tokens.rest());
    Matcher call = SET_TO_NUMBER.matcher(text);
    if (call.matches()) {
      long number = (Long) TextFormat.parse(Type.BIGINT, call.group("number"));
      long used = "false".equals(call.group("used")) ? number - 1 : number;
      return call.group("sequence") == null
          ? new Statement.SetVal(
              null,
              name(unquoted(call.group("table"))),
              sequence(call),
              used,
              DmlGrammar.query(tokens))
          : new Statement.SetVal(sequence(call), null, null, used, DmlGrammar.query(tokens));
    }
    for (Pattern form : SET_TO_GREATEST) {
      call = form.matcher(text);
      if (call.matches()) {
        String column = usualName(name(call.group("from")), name(call.group("of")));
        if (sequence(call).equals(column)) {
          return DmlGrammar.query(tokens);
        } else if (call.group("sequence") != null) {
          return new Statement.SetVal(sequence(call), null, column, null, DmlGrammar.query(tokens));
        }
      }
    }
    throw SqlException.unsupported(
        "this use of setval", "Write SELECT setval('table_column_seq', number).");
  }

  private static String sequence(Matcher call) {
    return call.group("sequence") != null
        ? name(unquoted(call.group("sequence")))
        : usualName(name(unquoted(call.group("table"))), unquoted(call.group("column")));
  }

  private static String unquoted(String text) {
    return text.replace("''", "'");
  }

  private static String name(String written) {
    return TableName.parse(new Tokens(Lexer.tokens(written))).name();
  }
}
