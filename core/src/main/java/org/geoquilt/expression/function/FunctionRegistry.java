package org.geoquilt.expression.function;

import static org.geoquilt.data.type.Type.TEXT;
import static org.geoquilt.data.type.Type.UNKNOWN;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;

/**
 * The function registry, as in {@code pg_proc}: functions and operators, by name and parameter
 * types. Unchanged once it is built.
 */
public final class FunctionRegistry {

  private final Map<String, Map<List<Type>, Overload>> overloads = new HashMap<>();
  private final Map<String, Overload> variadic = new HashMap<>();
  private final Set<String> volatileNames = new HashSet<>();

  /**
   * Starts the definition of one signature.
   *
   * @param names the name and any synonyms, separated by spaces
   */
  public Definition define(String names, Type... parameters) {
    return new Definition(names, List.of(parameters));
  }

  /** A set-returning function, as one that returns the array of its values. */
  public Definition defineSet(String name, Type... parameters) {
    return define(allOf(name), parameters);
  }

  /** A function of any arguments, NULLs included. */
  public void defineVariadic(String name, Type result, BoxedCall.Body body) {
    variadic.put(
        name,
        new Overload(
            List.of(),
            result,
            Overload.Nature.TOTAL,
            (call, arguments) -> BoxedCall.total(call, arguments, body)));
  }

  public boolean has(String name) {
    return overloads.containsKey(name) || variadic.containsKey(name);
  }

  /** Each name with each of its signatures, but for the variadic functions. */
  void forEach(BiConsumer<String, Overload> action) {
    overloads.forEach((name, all) -> all.values().forEach(each -> action.accept(name, each)));
  }

  public boolean isVolatile(Expr expr) {
    return expr instanceof Expr.Call call
        && (volatileNames.contains(call.function())
            || call.arguments().stream().anyMatch(this::isVolatile));
  }

  /** Returns whether a call of a built-in function is NULL if any of its arguments is. */
  public boolean isStrict(Expr.Call call) {
    Overload overload =
        overloads
            .getOrDefault(call.function(), Map.of())
            .get(call.arguments().stream().map(Expr::type).toList());
    return overload != null && overload.nature() == Overload.Nature.STRICT;
  }

  public Overload resolve(String name, List<Type> given) {
    Overload any = variadic.get(name);
    if (any != null && (!given.isEmpty() || name.contains("_build_"))) {
      List<Type> parameters = given.stream().map(type -> type == UNKNOWN ? TEXT : type).toList();
      return new Overload(parameters, any.result(), any.nature(), any.implementation());
    }
    if (name.startsWith("st_") && !has(name)) {
      throw SqlException.unsupported("the function " + name);
    }
    Map<List<Type>, Overload> candidates = overloads.getOrDefault(name, Map.of());
    return candidates.get(OverloadResolver.choose(name, given, candidates.keySet()));
  }

  /** A signature in the making. One of the methods that take a result type completes it. */
  public final class Definition {
    private final String names;
    private final List<Type> parameters;
    private final int required;
    private Kernel.Factory kernels = _ -> Kernel.NONE;

    private Definition(String names, List<Type> parameters) {
      this.names = names;
      this.parameters = new ArrayList<>(parameters);
      this.required = parameters.size();
    }

    /** Further parameters, which a call may leave off from the end. */
    public Definition optional(Type... more) {
      parameters.addAll(List.of(more));
      return this;
    }

    /** A loop for the batches that suit it, beside the body that {@link #returns} gets. */
    public Definition kernel(Kernel.Factory factory) {
      kernels = factory;
      return this;
    }

    /** A function that is NULL if any argument is. */
    public void returns(Type result, BoxedCall.Body body) {
      remembers(result, () -> body);
    }

    /** As {@link #returns}, with a fresh body for each evaluator, to keep things between rows. */
    public void remembers(Type result, Supplier<BoxedCall.Body> bodies) {
      compiles(
          result,
          (call, arguments) -> BoxedCall.strict(call, arguments, bodies.get(), kernels.of(call)));
    }

    /**
     * As {@link #returns}, for a function with a text argument that is usually a constant, such as
     * a template or a zone's name. That text is parsed only when it differs from the last row's.
     */
    public <T> void parses(
        Type result,
        int argument,
        Function<String, T> parser,
        BiFunction<Arguments, T, Object> body) {
      remembers(
          result,
          () -> {
            LastValueCache<String, T> parsed = new LastValueCache<>(parser);
            return row -> body.apply(row, parsed.of(row.text(argument)));
          });
    }

    /** As {@link #returns}, with a loop of its own. */
    public void compiles(Type result, Overload.Implementation implementation) {
      add(result, Overload.Nature.STRICT, implementation);
    }

    /** As {@link #returnsGivenNulls}, with a loop of its own. */
    public void compilesGivenNulls(Type result, Overload.Implementation implementation) {
      add(result, Overload.Nature.TOTAL, implementation);
    }

    public void returnsGivenNulls(Type result, BoxedCall.Body body) {
      add(
          result,
          Overload.Nature.TOTAL,
          (call, arguments) -> BoxedCall.total(call, arguments, body));
    }

    public void returnsAnew(Type result, BoxedCall.Body body) {
      volatileNames.add(names);
      add(
          result,
          Overload.Nature.VOLATILE,
          (call, arguments) -> BoxedCall.strict(call, arguments, body, kernels.of(call)));
    }

    public void returnsAnewGivenNulls(Type result, BoxedCall.Body body) {
      volatileNames.add(names);
      add(
          result,
          Overload.Nature.VOLATILE,
          (call, arguments) -> BoxedCall.total(call, arguments, body));
    }

    private void add(Type result, Overload.Nature nature, Overload.Implementation implementation) {
      for (int count = required; count <= parameters.size(); count++) {
        List<Type> signature = List.copyOf(parameters.subList(0, count));
        Overload overload = new Overload(signature, result, nature, implementation);
        for (String name : names.split(" ", -1)) {
          if (overloads.computeIfAbsent(name, _ -> new HashMap<>()).put(signature, overload)
              != null) {
            throw new IllegalStateException(name + signature + " is defined twice");
          }
        }
      }
    }
  }

  /** The name of the function that gives all the values of a set-returning one, as an array. */
  public static String allOf(String setFunction) {
    return setFunction + "[]";
  }
}
