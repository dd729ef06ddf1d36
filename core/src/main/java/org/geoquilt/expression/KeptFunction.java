package org.geoquilt.expression;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ComputedPoints;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.KeptValues;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.PointColumn;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.StoredShapes;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.expression.eval.ColumnValue;
import org.geoquilt.expression.eval.Evaluator;
import org.geoquilt.expression.ir.Expr;

/**
 * Memoisation with the segments: a number, truth or centre that depends on one or two stored shapes
 * and on nothing else is computed once, and then looked up by their rows. No filter, distance or
 * drawn shape goes into it, so it serves every query on any snapshot, as a join index does. It is
 * computed only for the rows that are asked for, and neither a NULL nor an error is kept. See
 * journal/kept-functions.md.
 */
final class KeptFunction extends Evaluator {
  private static final Set<String> CENTRES = Set.of("st_centroid", "st_pointonsurface");

  /** Their kernels answer for stored shapes unread. */
  private static final Set<String> UNREAD = Set.of("st_srid");

  /** These functions of shapes do not begin with {@code st_}. */
  private static final Set<String> OTHER_NAMES = Set.of("cast", "<->", "transform_with_systems");

  /** Constants of these types are options, such as an SRID or a pattern, that queries repeat. */
  private static final Set<Type> OPTIONS =
      Set.of(Type.BOOLEAN, Type.INTEGER, Type.TEXT, Type.TEXT_ARRAY);

  /** The call, over the columns 0 and 1. */
  private final Expr call;

  private final List<Evaluator> shapes;
  private final Evaluator plain;

  /** A centre has a table for each axis. The partner is null for a function of one shape. */
  private record Key(Expr call, int axis, Object partner) {}

  /** For a call that this {@link #suits}. The plain evaluator computes what is not kept. */
  KeptFunction(Expr.Call call, Evaluator plain) {
    List<Integer> inputs = new ArrayList<>();
    call.substitute(
        input -> {
          if (!inputs.contains(input.index())) {
            inputs.add(input.index());
          }
          return input;
        });
    this.call = call.renumber(inputs::indexOf);
    this.plain = plain;
    shapes = inputs.stream().<Evaluator>map(ColumnValue::new).toList();
  }

  /** Whether a call's values can be kept, where its columns turn out to be stored ones. */
  static boolean suits(Expr.Call call) {
    boolean isCentre = CENTRES.contains(call.function()) && call.type() == Type.GEOMETRY;
    boolean isNumber =
        call.type().storage() != Type.Storage.OBJECT && !UNREAD.contains(call.function());
    return (isCentre || isNumber)
        && !call.function().equals("cast")
        && call.arguments().stream().anyMatch(argument -> argument.type().isSpatial())
        && isOfShapesAlone(call)
        && List.of(1, 2).contains(call.inputs().cardinality())
        && !BuiltinFunctions.REGISTRY.isVolatile(call);
  }

  private static boolean isOfShapesAlone(Expr expr) {
    return switch (expr) {
      case Expr.Input input -> input.type().isSpatial();
      case Expr.Constant constant -> OPTIONS.contains(constant.type());
      case Expr.Call(String function, List<Expr> arguments, _) ->
          (function.startsWith("st_") || OTHER_NAMES.contains(function))
              && arguments.stream().allMatch(KeptFunction::isOfShapesAlone);
    };
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    StoredShapes first = stored(0, batch, rows);
    StoredShapes second = first == null || shapes.size() == 1 ? null : stored(1, batch, rows);
    if (first == null || (second == null && shapes.size() == 2)) {
      return plain.evaluate(batch, rows);
    }
    long[] keys = new long[count(batch, rows)];
    for (int i = 0; i < keys.length; i++) {
      int partner = second == null ? 0 : second.rows()[i];
      keys[i] = (long) first.rows()[i] << Integer.SIZE | Integer.toUnsignedLong(partner);
    }
    Lookup lookup = new Lookup(first, second == null ? null : second.segmentIdentity(), keys);
    Function<int[], Vector> compute =
        some -> plain.evaluate(batch, rows == null ? some : RowNumbers.take(rows, some)).flat();
    return call.type() == Type.GEOMETRY ? centres(lookup, compute) : numbers(lookup, compute);
  }

  private StoredShapes stored(int argument, Batch batch, int[] rows) {
    return StoredShapes.behind(shapes.get(argument).evaluate(batch, rows));
  }

  /** The rows or pairs of one batch. */
  private final class Lookup {
    private final StoredShapes owner;
    private final Object partner;
    private final long[] keys;

    Lookup(StoredShapes owner, Object partner, long[] keys) {
      this.owner = owner;
      this.partner = partner;
      this.keys = keys;
    }

    long[] get(int axis) {
      return owner.kept(new Key(call, axis, partner)).get(keys);
    }

    void add(int axis, long[] values, int[] positions) {
      Key key = new Key(call, axis, partner);
      KeptValues table = owner.kept(key);
      if (table.add(keys, values, positions)) {
        owner.keep(key, table);
      }
    }
  }

  private Vector numbers(Lookup lookup, Function<int[], Vector> compute) {
    long[] values = lookup.get(0);
    int[] missing = unknown(values, values);
    boolean[] nulls = null;
    if (missing.length > 0) {
      Vector computed = compute.apply(missing);
      nulls = new boolean[values.length];
      for (int i = 0; i < missing.length; i++) {
        nulls[missing[i]] = computed.isNull(i);
        values[missing[i]] =
            switch (computed.get(i)) {
              case Double real -> Double.doubleToRawLongBits(real);
              case Long whole -> whole;
              case null, default -> KeptValues.UNKNOWN;
            };
      }
      lookup.add(0, values, missing);
      boolean anyNull = false;
      for (int at : missing) {
        values[at] = nulls[at] ? 0 : values[at];
        anyNull |= nulls[at];
      }
      nulls = anyNull ? nulls : null;
    }
    return call.type().storage() == Type.Storage.DOUBLE
        ? new DoubleVector(reals(values), nulls)
        : new LongVector(values, nulls);
  }

  /** Only centres that are plain points in the system of their shapes are kept. */
  private Vector centres(Lookup lookup, Function<int[], Vector> compute) {
    long[] x = lookup.get(0);
    long[] y = lookup.get(1);
    int[] missing = unknown(x, y);
    OptionalInt srid = lookup.owner.srid();
    if (srid.isEmpty()) {
      return compute.apply(RowNumbers.range(0, x.length));
    } else if (missing.length > 0) {
      Vector computed = compute.apply(missing);
      PointColumn points = PointColumn.concat(List.of(computed), srid.getAsInt());
      if (points == null) {
        return missing.length == x.length ? computed : compute.apply(RowNumbers.range(0, x.length));
      }
      for (int i = 0; i < missing.length; i++) {
        x[missing[i]] = Double.doubleToRawLongBits(points.x()[i]);
        y[missing[i]] = Double.doubleToRawLongBits(points.y()[i]);
      }
      lookup.add(0, x, missing);
      lookup.add(1, y, missing);
    }
    return new ComputedPoints(new PointColumn(reals(x), reals(y), srid.getAsInt()));
  }

  private static int[] unknown(long[] values, long[] others) {
    IntArrayList positions = new IntArrayList();
    for (int i = 0; i < values.length; i++) {
      if (values[i] == KeptValues.UNKNOWN || others[i] == KeptValues.UNKNOWN) {
        positions.add(i);
      }
    }
    return positions.toIntArray();
  }

  private static double[] reals(long[] bits) {
    double[] reals = new double[bits.length];
    Arrays.setAll(reals, i -> Double.longBitsToDouble(bits[i]));
    return reals;
  }
}
