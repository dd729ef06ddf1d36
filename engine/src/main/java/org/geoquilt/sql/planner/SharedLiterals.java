package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.ExpressionSpans;
import org.geoquilt.sql.tree.ExpressionSpans.Span;
import org.geoquilt.sql.tree.OpaqueOperator;

/**
 * Tells the mentions of one literal apart, such as {@code '01/02/2020'} as a date and as a text.
 * Planning reports a literal's types by its text alone, so each mention gets its own number of
 * trailing spaces, which change no time.
 */
final class SharedLiterals {
  /** Each try plans the query a few times. These are all the ways to divide eight mentions. */
  private static final int MOST_TRIES = 128;

  private SharedLiterals() {}

  /**
   * Returns the text as a function rewrites it once the mentions of these literals differ. The
   * function must keep the positions, and give nothing for a text that it cannot rewrite.
   */
  static Optional<List<Token>> rewrite(
      List<Token> text,
      Set<String> literals,
      Function<List<Token>, Optional<List<Token>>> rewriting) {
    int[] mentions =
        IntStream.range(0, text.size())
            .filter(at -> text.get(at).kind() == Token.Kind.STRING)
            .filter(at -> literals.contains(text.get(at).text()))
            .toArray();
    // An expression must read the same in GROUP BY, so divisions into two sets are tried next.
    Stream<IntUnaryOperator> divisions =
        IntStream.range(1, Math.min(MOST_TRIES, 1 << Math.clamp(mentions.length - 1L, 0, 30)))
            .mapToObj(bits -> mention -> mention < Integer.SIZE ? (bits >> mention) & 1 : 0);
    return Stream.concat(Stream.of(IntUnaryOperator.identity()), divisions)
        .map(spaces -> padded(text, mentions, spaces))
        .flatMap(padded -> rewriting.apply(padded).map(to -> changes(text, padded, to)).stream())
        .findFirst();
  }

  /**
   * Spells out each {@code IN} and {@code BETWEEN} that tests one of these literals, so that each
   * comparison has a mention of its own.
   */
  static List<Token> repeated(List<Token> text, Set<String> literals) {
    ExpressionSpans spans = FunctionBody.spansOf(text);
    TokenEdits edits = new TokenEdits(text);
    for (SqlNode node : spans.expressions().reversed()) {
      boolean isNegated = isCallOf(node, "not") && spans.of(operandsOf(node).getFirst()).isEmpty();
      SqlNode test = isNegated ? operandsOf(node).getFirst() : node;
      boolean isRange = new CallMeaning.Between(false).equals(OpaqueOperator.meaningOf(test));
      List<Span> parts =
          isRange || isCallOf(test, "in")
              ? operandsOf(test).stream().map(each -> spans.of(each).orElseThrow()).toList()
              : List.of();
      if (parts.isEmpty() || !isOneOf(literals, text, parts.getFirst())) {
        continue;
      }
      String literal =
          Token.written(text.subList(parts.getFirst().start(), parts.getFirst().end()));
      edits.enclose(
          parts.getFirst().start(),
          parts.getLast().end(),
          isNegated ? "(NOT (" : "((",
          isRange ? ")))" : "))");
      for (int part = 1; part < parts.size(); part++) {
        int gap = parts.get(part - 1).end();
        IntStream.range(gap, parts.get(part).start()).forEach(at -> edits.replace(at, ""));
        String next = isRange ? ") AND %s <= (" : ") OR %s = (";
        edits.replace(gap, part > 1 ? next.formatted(literal) : isRange ? ">= (" : "= (");
      }
    }
    return edits.result();
  }

  private static boolean isOneOf(Set<String> literals, List<Token> text, Span operand) {
    List<Token> bare =
        text.subList(operand.start(), operand.end()).stream()
            .filter(token -> !token.is("(") && !token.is(")"))
            .toList();
    return bare.size() == 1
        && bare.getFirst().kind() == Token.Kind.STRING
        && literals.contains(bare.getFirst().text());
  }

  private static boolean isCallOf(SqlNode node, String function) {
    return new CallMeaning.Function(function).equals(OpaqueOperator.meaningOf(node));
  }

  private static List<SqlNode> operandsOf(SqlNode node) {
    return ((SqlCall) node).getOperandList();
  }

  private static List<Token> padded(List<Token> text, int[] mentions, IntUnaryOperator spaces) {
    List<Token> padded = new ArrayList<>(text);
    for (int mention = 0; mention < mentions.length; mention++) {
      String literal = text.get(mentions[mention]).text() + " ".repeat(spaces.applyAsInt(mention));
      padded.set(mentions[mention], new Token(Token.Kind.STRING, literal));
    }
    return padded;
  }

  /** Returns the text with those tokens that the rewriting has changed. */
  private static List<Token> changes(List<Token> text, List<Token> padded, List<Token> rewritten) {
    return IntStream.range(0, text.size())
        .mapToObj(
            at ->
                rewritten.get(at).text().equals(padded.get(at).text())
                    ? text.get(at)
                    : rewritten.get(at))
        .toList();
  }
}
