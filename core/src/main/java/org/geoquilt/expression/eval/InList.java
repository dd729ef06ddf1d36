package org.geoquilt.expression.eval;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashSet;
import java.util.Set;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.ir.Expr;

/** {@code x IN (constants)}, by one look-up in a set. */
public final class InList extends Evaluator {
  private final Evaluator operand;
  private final Type type;
  private final LongSet longs = new LongOpenHashSet();
  private final Set<Object> keys = new HashSet<>();
  private boolean listsNull;

  public InList(Expr.Call call, Evaluator operand) {
    this.operand = operand;
    this.type = call.arguments().getFirst().type();
    for (Expr choice : call.arguments().subList(1, call.arguments().size())) {
      switch (((Expr.Constant) choice).value()) {
        case null -> listsNull = true;
        case Long number -> longs.add(number.longValue());
        case Object value -> keys.add(ValueOrder.key(type, value));
      }
    }
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    Vector values = operand.evaluate(batch, rows).flat();
    long[] truths = new long[values.size()];
    boolean[] nulls = new boolean[truths.length];
    for (int i = 0; i < truths.length; i++) {
      boolean found = !values.isNull(i) && contains(values, i);
      truths[i] = found ? 1 : 0;
      nulls[i] = !found && (listsNull || values.isNull(i));
    }
    return new LongVector(truths, nulls);
  }

  private boolean contains(Vector values, int row) {
    return values instanceof LongVector numbers
        ? longs.contains(numbers.values()[row])
        : keys.contains(ValueOrder.key(type, values.get(row)));
  }
}
