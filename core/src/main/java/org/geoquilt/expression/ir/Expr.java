package org.geoquilt.expression.ir;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.type.Type;

/**
 * A typed scalar expression over the columns of one row.
 *
 * <p>It must have no default methods. With one, initialising {@link Constant} would initialise this
 * interface and the reverse, and two threads could deadlock on their first expressions.
 */
public sealed interface Expr {
  Expr TRUE = new Constant(1L, Type.BOOLEAN);

  Type type();

  /** The terms of a conjunction; none for TRUE. */
  List<Expr> conjuncts();

  /** The positions of the columns that this reads. */
  BitSet inputs();

  /** This expression with each column replaced by another expression. */
  Expr substitute(Function<Input, Expr> replacement);

  /** This expression over an input whose columns have moved. */
  Expr renumber(IntUnaryOperator position);

  /** The conjunction of conditions; TRUE if there are none. */
  static Expr and(List<Expr> conditions) {
    List<Expr> terms = conditions.stream().flatMap(term -> term.conjuncts().stream()).toList();
    return terms.size() > 1
        ? new Call("and", terms, Type.BOOLEAN)
        : terms.isEmpty() ? TRUE : terms.getFirst();
  }

  /** A column of the input, by position. */
  record Input(int index, Type type) implements Expr {
    @Override
    public List<Expr> conjuncts() {
      return List.of(this);
    }

    @Override
    public BitSet inputs() {
      BitSet inputs = new BitSet();
      inputs.set(index);
      return inputs;
    }

    @Override
    public Expr substitute(Function<Input, Expr> replacement) {
      return replacement.apply(this);
    }

    @Override
    public Expr renumber(IntUnaryOperator position) {
      return new Input(position.applyAsInt(index), type);
    }
  }

  /** A value boxed as {@link Type} describes, or null. */
  record Constant(Object value, Type type) implements Expr {
    @Override
    public List<Expr> conjuncts() {
      return equals(TRUE) ? List.of() : List.of(this);
    }

    @Override
    public BitSet inputs() {
      return new BitSet();
    }

    @Override
    public Expr substitute(Function<Input, Expr> replacement) {
      return this;
    }

    @Override
    public Expr renumber(IntUnaryOperator position) {
      return this;
    }

    /** By content. JTS's own equality would overlook a shape's SRID, Z and M. */
    @Override
    public boolean equals(Object other) {
      return other instanceof Constant that
          && type == that.type
          && Objects.deepEquals(content(), that.content());
    }

    @Override
    public int hashCode() {
      return value instanceof byte[] bytes ? Arrays.hashCode(bytes) : Objects.hashCode(value);
    }

    private Object content() {
      return value != null && (type.isSpatial() || type == Type.GEOMETRY_ARRAY)
          ? BinaryFormat.write(type, value)
          : value;
    }
  }

  /**
   * A function, by PostgreSQL's name in lower case ({@code st_intersects}); an operator, by its
   * symbol ({@code <=}, {@code &&}); or a special form ({@code and}, {@code case}, {@code cast}).
   * The arguments already have exactly the types of one overload.
   */
  record Call(String function, List<Expr> arguments, Type type) implements Expr {
    public Call {
      arguments = List.copyOf(arguments);
    }

    public List<Type> argumentTypes() {
      return arguments.stream().map(Expr::type).toList();
    }

    @Override
    public List<Expr> conjuncts() {
      return function.equals("and")
          ? arguments.stream().flatMap(term -> term.conjuncts().stream()).toList()
          : List.of(this);
    }

    @Override
    public BitSet inputs() {
      BitSet inputs = new BitSet();
      arguments.forEach(argument -> inputs.or(argument.inputs()));
      return inputs;
    }

    @Override
    public Expr substitute(Function<Input, Expr> replacement) {
      List<Expr> substituted = new ArrayList<>(arguments.size());
      arguments.forEach(argument -> substituted.add(argument.substitute(replacement)));
      return new Call(function, substituted, type);
    }

    @Override
    public Expr renumber(IntUnaryOperator position) {
      return substitute(input -> input.renumber(position));
    }
  }
}
