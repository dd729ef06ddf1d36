package org.geoquilt.expression;

import static org.geoquilt.data.Type.TEXT;
import static org.geoquilt.data.Type.UNKNOWN;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.Type;

/** The functions and operators, by name and parameter types. Unchanged once it is built. */
final class Library {
  static final Library STANDARD = standard();

  private final Map<String, Map<List<Type>, Overload>> overloads = new HashMap<>();
  private final Map<String, Overload> variadic = new HashMap<>();
  private final Set<String> volatileNames = new HashSet<>();

  private static Library standard() {
    Library library = new Library();
    Comparison.defineIn(library);
    DeferredErrors.defineIn(library);
    Arithmetic.defineIn(library);
    MathFunctions.defineIn(library);
    NumericFunctions.defineIn(library);
    TextFunctions.defineIn(library);
    TextFormatting.defineIn(library);
    ByteFunctions.defineIn(library);
    PatternFunctions.defineIn(library);
    TimeFunctions.defineIn(library);
    ArrayFunctions.defineIn(library);
    JsonFunctions.defineIn(library);
    JsonAccess.defineIn(library);
    RecordType.defineIn(library);
    ShapeSets.defineIn(library);
    Grids.defineIn(library);
    ShapeEnclosures.defineIn(library);
    Linework.defineIn(library);
    Clusters.defineIn(library);
    ShapeConstructors.defineIn(library);
    ShapeEditing.defineIn(library);
    ShapeFormats.defineIn(library);
    ShapeAccessors.defineIn(library);
    ShapeRelations.defineIn(library);
    ShapeMeasures.defineIn(library);
    ShapeProcessing.defineIn(library);
    return library;
  }

  /**
   * Starts the definition of one signature.
   *
   * @param names the name and any synonyms, separated by spaces
   */
  Definition define(String names, Type... parameters) {
    return new Definition(names, List.of(parameters));
  }

  /** A set-returning function, as one that returns the array of its values. */
  Definition defineSet(String name, Type... parameters) {
    return define(Functions.allOf(name), parameters);
  }

  /** A function of any arguments, NULLs included. */
  void defineVariadic(String name, Type result, RowByRow.Body body) {
    variadic.put(
        name,
        new Overload(
            List.of(),
            result,
            Overload.Nature.TOTAL,
            (call, arguments) -> RowByRow.total(call, arguments, body)));
  }

  boolean has(String name) {
    return overloads.containsKey(name) || variadic.containsKey(name);
  }

  /** Each name with each of its signatures, but for the variadic functions. */
  void forEach(BiConsumer<String, Overload> action) {
    overloads.forEach((name, all) -> all.values().forEach(each -> action.accept(name, each)));
  }

  boolean isVolatile(String name) {
    return volatileNames.contains(name);
  }

  Overload resolve(String name, List<Type> given) {
    Overload any = variadic.get(name);
    if (any != null && (!given.isEmpty() || name.contains("_build_"))) {
      List<Type> parameters = given.stream().map(type -> type == UNKNOWN ? TEXT : type).toList();
      return new Overload(parameters, any.result(), any.nature(), any.implementation());
    }
    if (name.startsWith("st_") && !has(name)) {
      throw SqlException.unsupported("the function " + name);
    }
    Map<List<Type>, Overload> candidates = overloads.getOrDefault(name, Map.of());
    return candidates.get(Resolution.choose(name, given, candidates.keySet()));
  }

  /** A signature in the making. One of the methods that take a result type completes it. */
  final class Definition {
    private final String names;
    private final List<Type> parameters;
    private final int required;

    private Definition(String names, List<Type> parameters) {
      this.names = names;
      this.parameters = new ArrayList<>(parameters);
      this.required = parameters.size();
    }

    /** Further parameters, which a call may leave off from the end. */
    Definition optional(Type... more) {
      parameters.addAll(List.of(more));
      return this;
    }

    /** A function that is NULL if any argument is. */
    void returns(Type result, RowByRow.Body body) {
      remembers(result, () -> body);
    }

    /** As {@link #returns}, with a fresh body for each evaluator, to keep things between rows. */
    void remembers(Type result, Supplier<RowByRow.Body> bodies) {
      compiles(result, (call, arguments) -> RowByRow.strict(call, arguments, bodies.get()));
    }

    /** As {@link #returns}, with a loop of its own. */
    void compiles(Type result, Overload.Implementation implementation) {
      add(result, Overload.Nature.STRICT, implementation);
    }

    void returnsGivenNulls(Type result, RowByRow.Body body) {
      add(
          result,
          Overload.Nature.TOTAL,
          (call, arguments) -> RowByRow.total(call, arguments, body));
    }

    void returnsAnew(Type result, RowByRow.Body body) {
      volatileNames.add(names);
      add(
          result,
          Overload.Nature.VOLATILE,
          (call, arguments) -> RowByRow.strict(call, arguments, body));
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
}
