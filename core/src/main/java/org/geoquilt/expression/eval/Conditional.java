package org.geoquilt.expression.eval;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;

/** CASE and COALESCE: each branch is evaluated only for the rows that reach it. */
public final class Conditional extends Evaluator {
  /**
   * One way out.
   *
   * @param condition null for all remaining rows; a NULL result then passes its row on
   */
  private record Branch(Evaluator condition, Evaluator result) {}

  private final Type type;
  private final List<Branch> branches;

  private Conditional(Type type, List<Branch> branches) {
    this.type = type;
    this.branches = branches;
  }

  public static Conditional ofCase(Type type, List<Evaluator> parts) {
    List<Branch> branches = new ArrayList<>();
    for (int i = 0; i + 1 < parts.size(); i += 2) {
      branches.add(new Branch(parts.get(i), parts.get(i + 1)));
    }
    if (parts.size() % 2 == 1) {
      branches.add(new Branch(null, parts.getLast()));
    }
    return new Conditional(type, branches);
  }

  public static Conditional ofCoalesce(Type type, List<Evaluator> values) {
    return new Conditional(type, values.stream().map(value -> new Branch(null, value)).toList());
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    int[] open = rows == null ? RowNumbers.range(0, batch.size()) : rows;
    int[] resultOfRow = new int[batch.size()];
    Arrays.fill(resultOfRow, -1);
    List<Batch> results = new ArrayList<>();
    int resultCount = 0;
    for (int next = 0; next < branches.size() && open.length > 0; next++) {
      Branch branch = branches.get(next);
      int[] taken = branch.condition == null ? open : branch.condition.select(batch, open);
      Vector values = branch.result.evaluate(batch, taken).flat();
      for (int i = 0; i < taken.length; i++) {
        resultOfRow[taken[i]] = branch.condition == null && values.isNull(i) ? -1 : resultCount + i;
      }
      results.add(new Batch(taken.length, List.of(values)));
      resultCount += taken.length;
      open = unanswered(open, resultOfRow);
    }
    Vector all = Batch.concat(List.of(type), results).column(0);
    return all.take(rows == null ? resultOfRow : RowNumbers.take(resultOfRow, rows));
  }

  private static int[] unanswered(int[] rows, int[] resultOfRow) {
    int[] open = new int[rows.length];
    int count = 0;
    for (int row : rows) {
      open[count] = row;
      count += resultOfRow[row] < 0 ? 1 : 0;
    }
    return Arrays.copyOf(open, count);
  }
}
