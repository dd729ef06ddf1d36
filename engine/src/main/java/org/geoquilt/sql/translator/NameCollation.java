package org.geoquilt.sql.translator;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.function.text.regex.Alphabet;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.Collations;
import org.geoquilt.sql.tree.OpaqueOperator;
import org.geoquilt.sql.tree.TableName;

/**
 * Collation derivation for a {@code name}, whose collation is "C": only ASCII has letters there.
 * Every text that is made from it inherits that. It is shown each expression as that is typed,
 * after the operands and the relations below.
 *
 * @param operator the one whose expressions these are; null until there is one
 * @param captured the values that a subquery reads from the query around it
 */
record NameCollation(Bindings bindings, Known known, RelNode operator, List<Derivation> captured) {
  /** Where a value has its collation from. A later one overrules an earlier one. */
  enum Derivation {
    DEFAULT,
    NAME,
    COLLATE_DEFAULT
  }

  /** What has been derived in a statement and its views, unless it was the default. */
  static final class Known {
    private final IdentityHashMap<RelNode, Map<RexNode, Derivation>> byOperator =
        new IdentityHashMap<>();
  }

  NameCollation(Bindings bindings) {
    this(bindings, new Known(), null, List.of());
  }

  NameCollation at(RelNode other) {
    return new NameCollation(bindings, known, other, captured);
  }

  /** For a subquery that reads these values of this operator. */
  NameCollation capturing(List<RexNode> values) {
    return new NameCollation(bindings, known, null, values.stream().map(this::of).toList());
  }

  NameCollation inView(Bindings view) {
    return new NameCollation(view, known, null, List.of());
  }

  void derive(RexNode node, Type type) {
    Type element = type.element() == null ? type : type.element();
    boolean overruled = OpaqueCalls.isFunction(node, Collations.BY_DEFAULT);
    boolean isLiteral = type == Type.UNKNOWN && OpaqueCalls.isFunction(node, Collations.BY_C);
    if (!overruled && !isLiteral && (!element.isString() || element == Type.CHAR)) {
      return;
    }
    Derivation derived = overruled ? Derivation.COLLATE_DEFAULT : inherited(node, type);
    if (derived != Derivation.DEFAULT) {
      known.byOperator.computeIfAbsent(operator, _ -> new HashMap<>()).put(node, derived);
    }
  }

  /** The variant of a function or operator for these operands, which have those values. */
  String resolve(String function, List<RexNode> operands, List<Expr> values) {
    boolean seesLetters =
        function.equals("substring")
            ? values.size() == 2 && !values.getLast().type().isInteger()
            : Collations.seesLetters(function);
    return seesLetters && strongest(operands.stream().map(this::of)) == Derivation.NAME
        ? Alphabet.ASCII.variantOf(function)
        : function;
  }

  private Derivation of(RexNode node) {
    if (OpaqueCalls.meaning(node) instanceof CallMeaning.Closure(RelNode query)) {
      return nameIf(isName(query, 0));
    }
    Map<RexNode, Derivation> derived = known.byOperator.get(operator);
    return derived == null ? Derivation.DEFAULT : derived.getOrDefault(node, Derivation.DEFAULT);
  }

  private Derivation inherited(RexNode node, Type type) {
    if (node instanceof RexInputRef input) {
      return nameIf(isNameAmong(operator.getInputs(), input.getIndex()));
    }
    List<RexNode> operands = OpaqueCalls.operands(node);
    return switch (OpaqueCalls.meaning(node)) {
      case CallMeaning.Captured(int index) -> captured.get(index);
      case CallMeaning.Subquery _ -> of(operands.getLast());
      case CallMeaning.Windowed window ->
          strongest(operands.stream().limit(window.function().argumentCount()).map(this::of));
      case CallMeaning.SimpleCase _ -> strongest(results(operands).map(this::of));
      case CallMeaning.Function(String name) when name.equals(Collations.BY_C) -> Derivation.NAME;
      // Its second argument is a name.
      case CallMeaning.Function(String name)
          when name.endsWith("obj_description") && operands.size() == 2 ->
          Derivation.NAME;
      case null, default ->
          strongest(
              Stream.concat(Stream.of(nameIf(holdsNames(type))), operands.stream().map(this::of)));
    };
  }

  private static Stream<RexNode> results(List<RexNode> simpleCase) {
    int last = simpleCase.size() - 1;
    return Stream.iterate(2, i -> i <= last, i -> i + 1)
        .filter(i -> i % 2 == 0 || i == last)
        .map(simpleCase::get);
  }

  private boolean isNameAmong(List<RelNode> sides, int column) {
    int width = sides.getFirst().getRowType().getFieldCount();
    return column < width
        ? isName(sides.getFirst(), column)
        : isName(sides.getLast(), column - width);
  }

  /** Whether a column has the collation of a name, if its type has any. */
  boolean isName(RelNode relation, int column) {
    return switch (relation) {
      case TableScan scan -> isName(RelationTranslator.nameOf(scan), column);
      case Project project -> {
        RexNode item = project.getProjects().get(column);
        List<RexNode> values =
            ValuesTranslator.isOne(project) ? OpaqueCalls.operands(item) : List.of(item);
        yield strongest(values.stream().map(at(project)::of)) == Derivation.NAME;
      }
      case Aggregate groups -> sources(groups, column).anyMatch(i -> isName(groups.getInput(), i));
      case SetOp sets -> sets.getInputs().stream().anyMatch(input -> isName(input, column));
      default -> !relation.getInputs().isEmpty() && isNameAmong(relation.getInputs(), column);
    };
  }

  private static Stream<Integer> sources(Aggregate groups, int column) {
    if (column < groups.getGroupCount()) {
      return Stream.of(groups.getGroupSet().nth(column));
    }
    var call = groups.getAggCallList().get(column - groups.getGroupCount());
    return call.getAggregation() instanceof OpaqueOperator.Aggregator function
        ? call.getArgList().stream().limit(function.meaning().argumentCount())
        : Stream.empty();
  }

  /** PostgreSQL gives the texts of its information schema and its comments that collation too. */
  private boolean isName(TableName table, int column) {
    ViewQuery view = bindings.view(table).orElse(null);
    if (view != null) {
      return column < view.columns().size()
          && inView(view.bindings()).isName(view.root(), view.positions().get(column));
    }
    Column stored = bindings.columns(table).get(column);
    return holdsNames(stored.type())
        || stored.collated()
        || "information_schema".equals(table.schema())
        || (table.name().equals("pg_description") && !TableName.PUBLIC.equals(table.schema()));
  }

  private static boolean holdsNames(Type type) {
    return type == Type.NAME || type == Type.NAME_ARRAY;
  }

  private static Derivation nameIf(boolean isName) {
    return isName ? Derivation.NAME : Derivation.DEFAULT;
  }

  private static Derivation strongest(Stream<Derivation> all) {
    return all.max(Derivation::compareTo).orElse(Derivation.DEFAULT);
  }
}
