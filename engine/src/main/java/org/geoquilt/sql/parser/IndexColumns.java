package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.TableRule.PlainIndex;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;

/**
 * Where a plain index names columns. Its expressions are not parsed, so a name counts as a column's
 * unless it stands where only a function or a type can.
 */
public final class IndexColumns {
  private IndexColumns() {}

  /** The column, if the element is nothing but one. */
  public static Optional<String> wholeColumn(PlainIndex.Element element) {
    List<Token> tokens = Lexer.tokens(element.expression());
    return tokens.size() == 1 ? Optional.of(tokens.getFirst().text()) : Optional.empty();
  }

  /** What the element adds to an index's generated name: its column or function, or "expr". */
  public static String label(PlainIndex.Element element) {
    List<Token> tokens = Lexer.tokens(element.expression());
    return tokens.stream()
        .takeWhile(token -> !token.is("("))
        .reduce((_, last) -> last)
        .map(Token::text)
        .orElse("expr");
  }

  static boolean reads(PlainIndex index, String column) {
    return index.included().contains(column)
        || Stream.concat(
                Stream.of(index.predicate()),
                index.elements().stream().map(PlainIndex.Element::expression))
            .anyMatch(sql -> !positions(Lexer.tokens(sql), column).isEmpty());
  }

  static PlainIndex renamed(PlainIndex index, String column, String other) {
    return new PlainIndex(
        index.name(),
        index.method(),
        index.elements().stream()
            .map(
                it -> new PlainIndex.Element(renamed(it.expression(), column, other), it.options()))
            .toList(),
        index.included().stream().map(each -> each.equals(column) ? other : each).toList(),
        renamed(index.predicate(), column, other),
        index.oid());
  }

  private static String renamed(String sql, String column, String other) {
    List<Token> tokens = new ArrayList<>(Lexer.tokens(sql));
    positions(tokens, column)
        .forEach(at -> tokens.set(at, new Token(Token.Kind.QUOTED_NAME, other)));
    return Token.written(tokens);
  }

  private static List<Integer> positions(List<Token> tokens, String column) {
    return IntStream.range(0, tokens.size())
        .filter(at -> tokens.get(at).names(column))
        .filter(at -> at == 0 || Stream.of("::", "as", ".").noneMatch(tokens.get(at - 1)::is))
        .filter(
            at -> at + 1 == tokens.size() || Stream.of("(", ".").noneMatch(tokens.get(at + 1)::is))
        .boxed()
        .toList();
  }
}
