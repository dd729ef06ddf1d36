package org.geoquilt.sql.lexer;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Error productions: the phrases of PostgreSQL's grammar that ours lacks. They tell a missing
 * feature (0A000) from a mistake (42601), and are asked only once the grammar has given up, so they
 * never refuse a statement that it can read.
 *
 * <p>A phrase is a regular expression over the statement's first word, a colon, and the tokens near
 * the place where the grammar stopped, which {@code #} marks. Each token is followed by one space;
 * a string is {@code '} and a quoted name is {@code name}.
 */
final class UnsupportedSyntax {
  /** How many tokens a phrase sees on each side. */
  private static final int WINDOW = 12;

  private record Feature(String name, Pattern phrases) {}

  private static final String TABLE_OPTION =
      "(using |tablespace |without oids |with \\( |on commit |inherits |partition by )";

  private static final List<Feature> FEATURES =
      List.of(
          // Statements
          feature(
              "a change of data inside another statement",
              "(\\(|(with|as|copy:) .*\\)) # (insert|delete|update|merge into) "),
          feature("SELECT INTO inside another statement", "# into "),
          feature("EXECUTE", "as # execute "),
          feature("OVERRIDING USER VALUE", "# overriding user "),
          feature("WHERE CURRENT OF", "where current # of "),
          feature(
              "assigning to an element or a field",
              "^(insert|update|merge|with|explain):.*\\w # [\\[.] "),
          feature(
              "setting several columns from anything but a list of values",
              "(set|,) \\( [\\w ,]+\\) = (# |\\( .*\\) # )"),
          feature("an argument of CALL that is not a literal", "^call:.*['\\d.] # [^,) ]"),
          feature("this old form of COPY", "^copy:.*(copy # binary|# (using )?delimiters) "),
          feature("a user mapping", "user mapping # "),
          feature("changing all users or tables at once", "alter (user|role|table) # all "),
          feature(
              "this option of GRANT or REVOKE",
              "^(grant|revoke):.*# (granted by|cascade|restrict|on) "),
          feature("SET CONSTRAINTS", "set constraints # "),
          feature(
              "this form of SET",
              "^set:.*(xml # option|# from current|transaction # snapshot|names # $|catalog # ')",
              "^set:.*(session (authorization # |# characteristics )|time zone interval # )"),

          // Definitions
          feature("a partition", "# partition of "),
          feature("a typed table", "^create:.*table .*# of "),
          feature(
              "this option of a table, view or key",
              "^(create|alter|explain):.*# " + TABLE_OPTION,
              "^(create|explain):.*\\( \\w+ # (, \\w+ )*\\) " + TABLE_OPTION),
          feature("REFRESH ... WITH NO DATA", "^refresh:.*# with no data "),
          feature("a column of an index", "alter (column )?# 0 set "),
          feature("WITH CHECK OPTION", "# with (local |cascaded )?check option "),
          feature("an exclusion constraint", "exclude (# \\( |# using )", "# exclude (\\(|using) "),
          feature(
              "this option of a column or constraint",
              "^(create|alter):.*# (compression |options \\( |collate |include \\( |no inherit )",
              "^(create|alter):.*# (not valid |(not )?deferrable |initially |nulls (not )?distinct )",
              "^(create|alter):.*constraint \\w+ # (not null|null|default|generated) "),
          feature("changing a constraint", "(alter|rename) # constraint "),
          feature(
              "a comparison in DEFAULT without brackets",
              "default .*# ([<>=]+|is|isnull|notnull) "),

          // Queries
          feature("SEARCH and CYCLE", "\\) # (search (depth|breadth)|cycle) "),
          feature("two WITH clauses in one INSERT", "^with:.*\\) # with "),
          feature("a frame offset that is not a literal", "unbounded # [(.] "),
          feature("ROWS FROM", "rows # from \\( "),
          feature(
              "a column definition list",
              "\\) (with ordinality )?(as # \\( |(as )?\\w+ \\( \\w+ # \\w)"),
          feature("an alias for USING", "\\) # as \\w+ (?!\\()"),
          feature(
              "this expression in FROM",
              "(from|join|lateral|,|\\() # (cast|current_\\w+|localtime\\w*|(session_)?user) "),
          feature("GROUP BY ALL or DISTINCT", "group by # (all|distinct) "),
          feature("expanding a value with .* here", "# \\. \\* ", "\\. \\* # ([.\\[]|as) "),

          // Expressions
          feature("VARIADIC", "# variadic "),
          feature("an array of arrays", "(array \\[|\\] ,) # \\[ "),
          feature("a row without fields", "row \\( # \\) "),
          feature("this test", "is (not )?# (document|(nfk?[cd] )?normalized) "),
          feature("COLLATION FOR", "# collation for "),
          feature("this form of substring", "substring \\( .*# (similar|:|=>|from) "),
          feature("a cast of a test without brackets", "(null|true|false|unknown) # :: "),
          feature("a function in another database", "\\. \\w+ \\. \\w+ # \\( "),
          feature(
              "a comparison as a bound without brackets",
              "(between|position \\() .*# ([<>=]+|is) "),
          feature("a precision for the present time", "# (current_time\\w*|localtime\\w*) \\( "),
          feature(
              "an interval that is cut to a field",
              "interval (' )?# (year|month|day|hour|minute|second) "),
          feature(
              "this way to write a type",
              "# setof ",
              "(national # char\\w*|(nchar|bit) # varying) ",
              "(\\w \\( .*\\)|\\. \\w+) # ' ",
              "\\d \\) # with(out)? time zone "));

  private UnsupportedSyntax() {}

  /** The name of the feature that begins, or goes on, with the token at this position. */
  static Optional<String> at(List<Token> statement, int position) {
    String text =
        spelled(statement, 0, 1).strip()
            + ": "
            + spelled(statement, position - WINDOW, position)
            + "# "
            + spelled(statement, position, position + WINDOW);
    return FEATURES.stream()
        .filter(feature -> feature.phrases.matcher(text).find())
        .map(Feature::name)
        .findFirst();
  }

  private static String spelled(List<Token> tokens, int from, int to) {
    return tokens.subList(Math.max(0, from), Math.min(tokens.size(), to)).stream()
        .map(token -> spelled(token) + " ")
        .collect(Collectors.joining());
  }

  private static String spelled(Token token) {
    return switch (token.kind()) {
      case STRING -> "'";
      case QUOTED_NAME -> "name";
      case NUMBER, PARAMETER -> "0";
      case OPERATOR -> token.text().replace('#', '@');
      case WORD, PUNCTUATION, END -> token.text();
    };
  }

  private static Feature feature(String name, String... phrases) {
    return new Feature(name, Pattern.compile(String.join("|", phrases)));
  }
}
