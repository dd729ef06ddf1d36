package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.TableRule.PlainIndex.Element;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * The grammar of CREATE INDEX. The expressions of a plain index are never computed, so they are
 * kept as they are written, and may call functions that only PostgreSQL has.
 */
final class IndexGrammar {
  private static final Set<String> METHODS =
      Set.of("btree", "hash", "gist", "spgist", "gin", "brin");

  private IndexGrammar() {}

  /** What follows CREATE. */
  static Statement create(Tokens tokens) {
    boolean unique = tokens.accept("unique");
    tokens.expect("index");
    tokens.accept("concurrently");
    boolean ifNotExists = tokens.accept("if", "not", "exists");
    String name = tokens.at("on") && !ifNotExists ? "" : tokens.name();
    long oid = name.isEmpty() ? TableRule.Indexed.NEW_UNNAMED : TableRule.Indexed.NEW;
    tokens.expect("on");
    TableName table = TableName.parse(tokens);
    String method = tokens.accept("using") ? tokens.name() : "btree";
    if (!METHODS.contains(method)) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT, "access method \"" + method + "\" does not exist");
    }
    List<Element> elements = tokens.bracketed(() -> tokens.list(() -> element(tokens)));
    List<String> included = tokens.accept("include") ? tokens.optionalNames() : List.of();
    boolean nullsAreEqual =
        !tokens.accept("nulls", "distinct") && tokens.accept("nulls", "not", "distinct");
    // How PostgreSQL would store it means nothing here.
    if (tokens.accept("with")) {
      tokens.skip();
    }
    if (tokens.accept("tablespace")) {
      tokens.name();
    }
    String predicate = tokens.accept("where") ? textUpToComma(tokens) : "";
    TableRule.PlainIndex index =
        new TableRule.PlainIndex(name, method, elements, included, predicate, oid);
    if (unique && nullsAreEqual) {
      throw SqlException.unsupported("NULLS NOT DISTINCT");
    }
    return new Statement.CreateIndex(table, unique ? asKey(index) : index, ifNotExists);
  }

  private static TableRule.Key asKey(TableRule.PlainIndex index) {
    List<String> columns =
        index.elements().stream()
            .filter(element -> element.options().isEmpty())
            .flatMap(element -> IndexColumns.wholeColumn(element).stream())
            .toList();
    if (columns.size() < index.elements().size()
        || !index.method().equals("btree")
        || !index.included().isEmpty()
        || !index.predicate().isEmpty()) {
      throw SqlException.unsupported("a unique index on anything but whole columns");
    }
    return new TableRule.Key(index.name(), columns, false, false, index.oid());
  }

  /** A column, a call or a bracketed expression, and then its options. */
  private static Element element(Tokens tokens) {
    List<Token> expression =
        tokens.consumedBy(
            () -> {
              if (!tokens.at("(")) {
                do {
                  tokens.label();
                } while (tokens.accept("."));
              }
              if (tokens.at("(")) {
                tokens.skip();
              }
            });
    return new Element(
        Token.written(expression), tokens.atAny(",", ")") ? "" : textUpToComma(tokens));
  }

  private static String textUpToComma(Tokens tokens) {
    List<Token> text = new ArrayList<>();
    int openArrays = 0;
    do {
      if (tokens.atEnd()) {
        throw tokens.unexpected();
      }
      openArrays += tokens.at("[") ? 1 : tokens.at("]") ? -1 : 0;
      text.addAll(tokens.consumedBy(tokens::skip));
    } while (openArrays > 0 || !(tokens.atEnd() || tokens.atAny(",", ")")));
    return Token.written(text);
  }
}
