package org.geoquilt.sql.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Type;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.ExpressionSpans;
import org.geoquilt.sql.tree.ExpressionSpans.Span;
import org.geoquilt.sql.tree.OpaqueOperator;

/**
 * Respells the comparisons of shapes in which SQL has no place for an operator's schema, such as
 * {@code IN}, {@code nullif} or a simple {@code CASE}, since PostgreSQL finds no operator for them
 * under a dump's empty search path. Two shapes are equal if their bytes are, so such operands are
 * cast to {@code bytea}. A comparison with an array or a subquery gets an explicit operator.
 */
final class ShapeComparisons {
  /** A call of a function whose name begins so stands for its argument, whose type is wanted. */
  static final String PROBE = "probe ";

  private static final Set<String> EQUALITIES =
      Set.of("in", "<>", "nullif", "is_distinct_from", "is_not_distinct_from");

  /** Some operands that are compared with each other, and the expression that does so. */
  private record Comparison(SqlCall call, Span whole, List<Span> operands) {}

  private final List<Token> query;
  private final ExpressionSpans spans;

  /** Each comes after those within it. */
  private final List<Comparison> comparisons = new ArrayList<>();

  private ShapeComparisons(List<Token> query) {
    this.query = query;
    spans = FunctionBody.spansOf(query);
    spans.expressions().forEach(node -> collect(node, spans.of(node).orElseThrow()));
  }

  /**
   * Returns the query with those comparisons respelt.
   *
   * @param describe plans a text, and gives the type of each {@link #PROBE} in it by its name
   */
  static List<Token> respell(
      List<Token> query, Function<List<Token>, Optional<Map<String, Type>>> describe) {
    ShapeComparisons found = new ShapeComparisons(query);
    if (found.comparisons.isEmpty()) {
      return query;
    }
    // An expression must read the same in GROUP BY, and then all its mentions share one probe.
    return found
        .respell(span -> PROBE + span, describe)
        .or(() -> found.respell(span -> PROBE + found.textOf(span), describe))
        .orElse(query);
  }

  private String textOf(Span span) {
    return Token.written(query.subList(span.start(), span.end()));
  }

  private void collect(SqlNode node, Span whole) {
    if (!(node instanceof SqlCall call)) {
      return;
    }
    List<SqlNode> operands = call.getOperandList();
    switch (OpaqueOperator.meaningOf(call)) {
      case CallMeaning.Function(String name)
          when name.equals("not") && spans.of(operands.getFirst()).isEmpty() ->
          collect(operands.getFirst(), whole);
      case CallMeaning.Function(String name)
          when EQUALITIES.contains(name) || (name.equals("=") && isRow(operands.getFirst())) ->
          add(call, whole, operands);
      case CallMeaning.SimpleCase _ ->
          add(
              call,
              whole,
              IntStream.range(0, operands.size() - 1)
                  .filter(at -> at == 0 || at % 2 == 1)
                  .mapToObj(operands::get)
                  .toList());
      case CallMeaning.ArrayComparison _ -> add(call, whole, operands.subList(0, 1));
      case CallMeaning.Subquery subquery
          when subquery.operator() != null && !isRow(operands.getFirst()) ->
          add(call, whole, operands.subList(0, 1));
      case null, default -> {}
    }
  }

  /** Rows are compared field by field. */
  private void add(SqlCall call, Span whole, List<SqlNode> operands) {
    if (operands.stream().noneMatch(ShapeComparisons::isRow)) {
      List<Span> written = operands.stream().flatMap(each -> spans.of(each).stream()).toList();
      if (written.size() == operands.size()) {
        comparisons.add(new Comparison(call, whole, written));
      }
    } else if (operands.stream().allMatch(ShapeComparisons::isRow)) {
      List<SqlCall> rows = operands.stream().map(SqlCall.class::cast).toList();
      int width = rows.stream().mapToInt(SqlCall::operandCount).min().orElseThrow();
      IntStream.range(0, width)
          .forEach(
              field ->
                  add(call, whole, rows.stream().map(row -> row.<SqlNode>operand(field)).toList()));
    }
  }

  private static boolean isRow(SqlNode node) {
    return OpaqueOperator.meaningOf(node) instanceof CallMeaning.Row;
  }

  private Optional<List<Token>> respell(
      Function<Span, String> probeOf, Function<List<Token>, Optional<Map<String, Type>>> describe) {
    TokenEdits probed = new TokenEdits(query);
    for (Comparison comparison : comparisons.reversed()) {
      for (Span operand : comparison.operands) {
        probed.enclose(
            operand.start(), operand.end(), Quoting.name(probeOf.apply(operand)) + "(", ")");
      }
    }
    return describe
        .apply(probed.result())
        .map(
            types -> {
              TokenEdits edits = new TokenEdits(query);
              for (Comparison comparison : comparisons.reversed()) {
                comparison.operands.stream()
                    .map(operand -> types.getOrDefault(probeOf.apply(operand), Type.UNKNOWN))
                    .filter(Type::isSpatial)
                    .findFirst()
                    .ifPresent(type -> respell(comparison, "::" + type.sqlName(), edits));
              }
              return edits.result();
            });
  }

  private void respell(Comparison comparison, String cast, TokenEdits edits) {
    CallMeaning meaning = OpaqueOperator.meaningOf(comparison.call);
    if (meaning instanceof CallMeaning.ArrayComparison || meaning instanceof CallMeaning.Subquery) {
      qualifyQuantified(comparison, edits);
      return;
    }
    if (meaning.equals(new CallMeaning.Function("nullif"))) {
      edits.enclose(comparison.whole.start(), comparison.whole.end(), "(", ")" + cast);
    }
    comparison.operands.forEach(
        operand -> edits.enclose(operand.start(), operand.end(), "(", ")" + cast + "::bytea"));
  }

  /** PostGIS has no {@code <>}, so that becomes the negation of {@code =}. */
  private void qualifyQuantified(Comparison comparison, TokenEdits edits) {
    int at = comparison.operands.getFirst().end();
    Token operator = query.get(at);
    if (operator.is("not") || operator.is("<>")) {
      edits.replace(at, "OPERATOR(public.=)");
      edits.replace(
          at + 1, query.get(at + 1).is("in") || query.get(at + 1).is("all") ? "ANY" : "ALL");
      edits.enclose(comparison.whole.start(), comparison.whole.end(), "(NOT (", "))");
    } else if (operator.is("in")) {
      edits.replace(at, "OPERATOR(public.=) ANY");
    } else if (operator.kind() == Token.Kind.OPERATOR) {
      edits.replace(at, "OPERATOR(public." + operator.text() + ")");
    }
  }
}
