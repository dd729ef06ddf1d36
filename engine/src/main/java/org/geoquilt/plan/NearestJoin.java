package org.geoquilt.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;

/**
 * Each left row with the {@code count} nearest of the right rows that pass the condition. All the
 * expressions read the left columns followed by the right ones.
 *
 * @param kind INNER or LEFT
 * @param distance a call of {@code <->} or {@code st_distance} with one argument from each side;
 *     NULL is farther than anything
 * @param tieBreaks they leave no ties between rows that differ, so that every copy of the plan and
 *     every replica chooses the same rows
 */
public record NearestJoin(
    JoinKind kind,
    Plan left,
    Plan right,
    Expr condition,
    Expr distance,
    List<TieBreak> tieBreaks,
    NearestCount count)
    implements Plan {
  /** A further key, by which right rows at the same distance are ordered. */
  public record TieBreak(Expr value, boolean descending, boolean nullsFirst) {}

  /** The condition, the distance, then the tie-breaks. */
  public List<Expr> expressions() {
    return Stream.concat(Stream.of(condition, distance), tieBreaks.stream().map(TieBreak::value))
        .toList();
  }

  /** Returns the same search from other rows, with each of its expressions rewritten for them. */
  public NearestJoin over(Plan probes, UnaryOperator<Expr> rewrite) {
    List<TieBreak> ties =
        tieBreaks.stream()
            .map(tie -> new TieBreak(rewrite.apply(tie.value), tie.descending, tie.nullsFirst))
            .toList();
    return new NearestJoin(
        kind, probes, right, rewrite.apply(condition), rewrite.apply(distance), ties, count);
  }

  @Override
  public List<Type> types() {
    return Stream.concat(left.types().stream(), right.types().stream()).toList();
  }

  @Override
  public List<Plan> inputs() {
    return List.of(left, right);
  }

  @Override
  public Plan mapInputs(UnaryOperator<Plan> rewrite) {
    return new NearestJoin(
        kind, rewrite.apply(left), rewrite.apply(right), condition, distance, tieBreaks, count);
  }
}
