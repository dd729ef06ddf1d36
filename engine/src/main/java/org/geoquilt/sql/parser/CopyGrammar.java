package org.geoquilt.sql.parser;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ObjectArrays;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.format.copy.CopyOptions;
import org.geoquilt.data.format.copy.CopyOptions.Format;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token.Kind;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * The grammar of COPY, with its options in the old form or the new. It never touches the server's
 * files.
 */
final class CopyGrammar {
  private static final Set<String> CSV_OPTIONS =
      Set.of("quote", "escape", "force_quote", "force_not_null", "force_null");
  private static final Set<String> OTHER_OPTIONS =
      Set.of("format", "freeze", "delimiter", "null", "header", "encoding");

  private CopyGrammar() {}

  static Statement copy(Tokens tokens) {
    tokens.expect("copy");
    if (tokens.at("(")) {
      Statement.Query query = tokens.bracketed(() -> DmlGrammar.query(tokens));
      return backupOut(tokens)
          .<Statement>map(options -> new Statement.CopyTo(query, null, options))
          .orElseGet(() -> copyTo(query, null, tokens));
    }
    TableName table = TableName.parse(tokens);
    List<String> columns = tokens.optionalNames();
    Optional<CopyOptions> backup = columns.isEmpty() ? backupOut(tokens) : Optional.empty();
    if (backup.isPresent()) {
      return new Statement.CopyTo(selection(table, columns), table, backup.get());
    }
    if (!tokens.accept("from")) {
      return copyTo(selection(table, columns), columns.isEmpty() ? table : null, tokens);
    }
    backup = columns.isEmpty() ? backupFormat(tokens, "stdin", "(", "format") : Optional.empty();
    if (backup.isPresent()) {
      OptionalLong positions =
          tokens.accept(",", "positions") ? OptionalLong.of(tokens.count()) : OptionalLong.empty();
      tokens.expect(")");
      return new Statement.RestoreRows(table, positions, backup.get());
    }
    CopyOptions options = clientOptions(tokens);
    tokens.refuse("where");
    return new Statement.CopyFrom(table, columns, options);
  }

  private static Statement copyTo(Statement.Query query, TableName wholeTable, Tokens tokens) {
    tokens.expect("to");
    CopyOptions options = clientOptions(tokens);
    if (!options.encoding().equals(StandardCharsets.UTF_8)) {
      throw SqlException.unsupported("COPY TO in any encoding but UTF8");
    }
    return new Statement.CopyTo(query, wholeTable, options);
  }

  private static Statement.Query selection(TableName table, List<String> columns) {
    String items =
        columns.isEmpty() ? "*" : columns.stream().map(Quoting::name).collect(joining(","));
    return new Statement.Query(Lexer.tokens("SELECT " + items + " FROM " + table.sql()));
  }

  private static Optional<CopyOptions> backupOut(Tokens tokens) {
    Optional<CopyOptions> options = backupFormat(tokens, "to", "stdout", "(", "format");
    options.ifPresent(_ -> tokens.expect(")"));
    return options;
  }

  /** Takes these words and the name of a format of backups, if they come next. */
  private static Optional<CopyOptions> backupFormat(Tokens tokens, String... before) {
    if (tokens.accept(ObjectArrays.concat(before, "backup"))) {
      return Optional.of(checked(new OptionList(), Format.BACKUP));
    }
    return tokens.accept(ObjectArrays.concat(before, "backup_columns"))
        ? Optional.of(checked(new OptionList(), Format.BACKUP_COLUMNS))
        : Optional.empty();
  }

  private static CopyOptions clientOptions(Tokens tokens) {
    if (tokens.at("program") || tokens.peek().kind() == Kind.STRING) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY with a file or a program on the server is not supported",
          "Use STDIN or STDOUT, as psql's \\copy does.",
          null);
    }
    if (!tokens.acceptAny("stdin", "stdout")) {
      throw tokens.unexpected();
    }
    tokens.accept("with");
    OptionList options = tokens.at("(") ? OptionList.parse(tokens) : oldOptions(tokens);
    return checked(options, format(options.text("format", "text")));
  }

  private static OptionList oldOptions(Tokens tokens) {
    OptionList options = new OptionList();
    while (!tokens.atEnd() && !tokens.at("where")) {
      if (tokens.atAny("csv", "binary")) {
        options.put("format", List.of(tokens.next().text()));
      } else if (tokens.atAny("header", "freeze")) {
        options.put(tokens.next().text(), List.of("true"));
      } else if (tokens.atAny("delimiter", "null", "quote", "escape", "encoding")) {
        String name = tokens.next().text();
        tokens.accept("as");
        options.put(name, List.of(tokens.expect(Kind.STRING)));
      } else {
        tokens.expect("force");
        String name = (tokens.accept("not") ? "force_not_" : "force_") + tokens.label();
        options.put(name, tokens.accept("*") ? List.of("*") : tokens.list(tokens::name));
      }
    }
    return options;
  }

  private static CopyOptions checked(OptionList options, Format format) {
    boolean csv = format == Format.CSV;
    for (String name : options.names()) {
      if (!CSV_OPTIONS.contains(name) && !OTHER_OPTIONS.contains(name)) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
      }
      if ((format == Format.BINARY || format == Format.COLUMNS)
          && (name.matches("delimiter|null") || options.flag("header"))) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR, "cannot specify DELIMITER, NULL or HEADER in BINARY mode");
      }
      if (!csv && CSV_OPTIONS.contains(name)) {
        throw SqlException.unsupported("the COPY option " + name + " outside CSV mode");
      }
    }
    char delimiter = character(options, "delimiter", csv ? ',' : '\t');
    char quote = character(options, "quote", '"');
    String nullText = options.text("null", csv ? "" : "\\N");
    if ((csv ? delimiter == quote : String.valueOf(delimiter).matches("[\\\\.a-z0-9]"))
        || nullText.indexOf(delimiter) >= 0) {
      throw invalid("COPY delimiter cannot be \"" + delimiter + "\"");
    }
    return new CopyOptions(
        format,
        options.flag("header"),
        delimiter,
        nullText,
        quote,
        character(options, "escape", quote),
        options.list("force_quote"),
        options.list("force_not_null"),
        options.list("force_null"),
        encoding(options.text("encoding", "utf8")));
  }

  private static Format format(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "text" -> Format.TEXT;
      case "csv" -> Format.CSV;
      case "binary" -> Format.BINARY;
      case "columns" -> Format.COLUMNS;
      default -> throw invalid("COPY format \"" + name + "\" not recognized");
    };
  }

  private static char character(OptionList options, String name, char otherwise) {
    String text = options.text(name, String.valueOf(otherwise));
    if (!text.matches("[\\p{ASCII}&&[^\r\n]]")) {
      throw SqlException.unsupported("a COPY " + name + " that is a line break or not one byte");
    }
    return text.charAt(0);
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }

  private static Charset encoding(String name) {
    return switch (name.toLowerCase(Locale.ROOT).replaceAll("[-_]", "")) {
      case "utf8", "unicode" -> StandardCharsets.UTF_8;
      case "latin1", "iso88591" -> StandardCharsets.ISO_8859_1;
      case "win1252", "windows1252" -> Charset.forName("windows-1252");
      default -> throw SqlException.unsupported("the encoding \"" + name + "\"");
    };
  }
}
