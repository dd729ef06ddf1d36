package org.geoquilt.sql.translator;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Aggregate;
import org.apache.calcite.rel.core.Filter;
import org.apache.calcite.rel.core.Join;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.SetOp;
import org.apache.calcite.rel.core.Sort;
import org.apache.calcite.rel.core.TableScan;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.Collations;

/**
 * Propagation of type modifiers: a result column keeps modifiers, such as {@code (Point, 4326)},
 * from a table or a cast. A choice among values, as by UNION or CASE, keeps those that all share.
 */
public final class ColumnModifiers {
  private record Modified(Type type, List<String> modifiers) {
    static final Modified NONE = new Modified(Type.UNKNOWN, List.of());

    boolean meansTheSameAs(Modified other) {
      Type modified = type.element() == null ? type : type.element();
      return type == other.type
          && TypeModifierText.parse(modified, modifiers)
              .equals(TypeModifierText.parse(modified, other.modifiers));
    }
  }

  private final Bindings bindings;
  private final IntFunction<Modified> captured;

  /** Many paths may lead to one column. */
  private final IdentityHashMap<RelNode, Map<Integer, Modified>> known = new IdentityHashMap<>();

  public ColumnModifiers(Bindings bindings) {
    this(bindings, _ -> Modified.NONE);
  }

  private ColumnModifiers(Bindings bindings, IntFunction<Modified> captured) {
    this.bindings = bindings;
    this.captured = captured;
  }

  /** None if the column has been converted to its type from one that had them, or is an array. */
  public List<String> of(RelNode node, int column, Type type) {
    Modified found = column(node, column);
    return found.type() == type && type.element() == null ? found.modifiers() : List.of();
  }

  /** Whether a cast in this list leaves the modifiers of its operand as they are. */
  boolean keptBy(Project list, RexNode cast) {
    Modified before = value(list, OpaqueCalls.operands(cast).getFirst());
    Modified after = value(list, cast);
    return after.modifiers().isEmpty()
        ? before.modifiers().isEmpty()
        : after.meansTheSameAs(before);
  }

  private Modified column(RelNode node, int column) {
    Map<Integer, Modified> columns = known.computeIfAbsent(node, _ -> new HashMap<>());
    if (!columns.containsKey(column)) {
      columns.put(column, derive(node, column));
    }
    return columns.get(column);
  }

  private Modified derive(RelNode node, int column) {
    return switch (node) {
      case TableScan scan -> {
        List<Column> stored = bindings.columns(RelationTranslator.nameOf(scan));
        // After them comes the row's id.
        yield column < stored.size()
            ? new Modified(stored.get(column).type(), stored.get(column).modifiers())
            : Modified.NONE;
      }
      case Filter _, Sort _ -> column(node.getInput(0), column);
      case Project project -> value(project, project.getProjects().get(column));
      case Join join -> joined(join, column);
      case Aggregate groups when column < groups.getGroupCount() ->
          column(groups.getInput(), groups.getGroupSet().nth(column));
      case SetOp sets -> shared(sets.getInputs().stream().map(in -> column(in, column)).toList());
      default -> Modified.NONE;
    };
  }

  private Modified joined(Join join, int column) {
    int width = join.getLeft().getRowType().getFieldCount();
    if (column < width) {
      return column(join.getLeft(), column);
    }
    return OpaqueCalls.meaning(join.getCondition()) instanceof CallMeaning.Lateral
        ? enclosed(join, OpaqueCalls.operands(join.getCondition()).getLast(), column - width)
        : column(join.getRight(), column - width);
  }

  private Modified enclosed(RelNode operator, RexNode closure, int column) {
    return OpaqueCalls.meaning(closure) instanceof CallMeaning.Closure(RelNode query)
        ? new ColumnModifiers(bindings, i -> value(operator, OpaqueCalls.operands(closure).get(i)))
            .column(query, column)
        : Modified.NONE;
  }

  private Modified value(RelNode operator, RexNode node) {
    if (node instanceof RexInputRef input) {
      return column(operator instanceof Join ? operator : operator.getInput(0), input.getIndex());
    }
    List<RexNode> operands = OpaqueCalls.operands(node);
    return switch (OpaqueCalls.meaning(node)) {
      case CallMeaning.Cast cast -> new Modified(cast.type(), cast.modifiers());
      case CallMeaning.Captured(int index) -> captured.apply(index);
      case CallMeaning.Subquery how when how.use() == CallMeaning.Use.SCALAR ->
          enclosed(operator, operands.getLast(), 0);
      case CallMeaning.ValuesColumn _, CallMeaning.DistinctOn _ -> shared(operator, operands);
      case CallMeaning.SimpleCase _ ->
          shared(operator, results(operands.subList(1, operands.size())));
      case CallMeaning.Merged(int number) -> merged(operator, number).orElse(Modified.NONE);
      case CallMeaning.Function(String name) -> function(operator, name, operands);
      case null, default -> Modified.NONE;
    };
  }

  private Modified function(RelNode operator, String name, List<RexNode> operands) {
    return switch (name) {
      case "coalesce", "greatest", "least", Collations.BY_DEFAULT, Collations.BY_C ->
          shared(operator, operands);
      case "case" -> shared(operator, results(operands));
      case "nullif" -> {
        // A varchar is made a text to be compared.
        Modified first = value(operator, operands.getFirst());
        yield first.type() == Type.VARCHAR ? Modified.NONE : first;
      }
      default -> Modified.NONE;
    };
  }

  /** Of WHEN and THEN in turns. Without an ELSE one result is a NULL, which has no modifiers. */
  private static List<RexNode> results(List<RexNode> parts) {
    int last = parts.size() - 1;
    return last % 2 == 1
        ? List.of()
        : IntStream.rangeClosed(0, last)
            .filter(i -> i % 2 == 1 || i == last)
            .mapToObj(parts::get)
            .toList();
  }

  /** What both sides of a column of USING share, if its join is this operator or below it. */
  private Optional<Modified> merged(RelNode node, int number) {
    List<RexNode> equalities =
        node instanceof Join join
            ? OpaqueCalls.find(List.of(join.getCondition()), new CallMeaning.Using(number)::equals)
            : List.of();
    return equalities.isEmpty()
        ? node.getInputs().stream().flatMap(input -> merged(input, number).stream()).findFirst()
        : Optional.of(shared(node, OpaqueCalls.operands(equalities.getFirst())));
  }

  private Modified shared(RelNode operator, List<RexNode> choices) {
    return shared(choices.stream().map(choice -> value(operator, choice)).toList());
  }

  private static Modified shared(List<Modified> all) {
    return !all.isEmpty()
            && all.stream().noneMatch(each -> each.modifiers().isEmpty())
            && all.stream().allMatch(all.getFirst()::meansTheSameAs)
        ? all.getFirst()
        : Modified.NONE;
  }
}
