package org.geoquilt.sql.translator;

import static org.geoquilt.plan.PlanBuilder.union;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.Window;

/**
 * Taint analysis of a result for a client: whether its order could tell more of some table's places
 * than its columns do. A scan gives rows along the map, so {@code SELECT species,
 * ST_SnapToGrid(geom, 1) FROM nests} must be sorted, and {@code SELECT * FROM nests} need not be.
 *
 * <p>The pairs of a spatial join may come by place, as they do from PostGIS's index, unless they
 * are grouped or a column blurs a place. See journal/order-of-a-select.md.
 */
final class PlaceExposure {
  /** These lose nothing of a shape, as long as they are given no number of digits. */
  private static final Set<String> LOSSLESS =
      Set.of(
          "cast",
          "encode",
          "st_asbinary",
          "st_asewkb",
          "st_asewkt",
          "st_asgeojson",
          "st_ashexewkb",
          "st_astext",
          "st_force2d",
          "st_multi");

  /** These lose nothing, whatever their other arguments are, though the last two only together. */
  private static final Set<String> ALWAYS_LOSSLESS =
      Set.of("st_setsrid", "st_transform", "st_x", "st_y");

  /**
   * What a value has of the scans' places.
   *
   * @param x the scans whose first coordinates it has exactly
   * @param blurred those from whose place alone it is computed otherwise
   */
  private record Places(BitSet x, BitSet y, BitSet blurred) {
    static final Places NONE = new Places(new BitSet(), new BitSet(), new BitSet());

    Places and(Places other) {
      return new Places(union(x, other.x), union(y, other.y), union(blurred, other.blurred));
    }

    BitSet all() {
      return union(union(x, y), blurred);
    }

    BitSet exact() {
      BitSet both = (BitSet) x.clone();
      both.and(y);
      return both;
    }

    Places computed() {
      return new Places(NONE.x, NONE.y, all());
    }
  }

  private final Bindings bindings;

  /** Scans of tables with places are numbered as they are met. */
  private int scans;

  /** The scans whose order can reach the result. */
  private final BitSet ordering = new BitSet();

  /** The scans that a condition joins by place, and whose pairs are not grouped afterwards. */
  private final BitSet paired = new BitSet();

  private PlaceExposure(Bindings bindings) {
    this.bindings = bindings;
  }

  /** Returns whether the rows of a logical plan must be sorted before a client gets them. */
  static boolean orderTellsPlaces(Plan rows, Bindings bindings) {
    if (hasTotalOrder(rows)) {
      return false;
    }
    PlaceExposure exposure = new PlaceExposure(bindings);
    Places shown = together(exposure.columnsOf(rows).stream());
    exposure.paired.andNot(shown.all());
    exposure.ordering.andNot(shown.exact());
    exposure.ordering.andNot(exposure.paired);
    return !exposure.ordering.isEmpty();
  }

  /** Whether the rows are groups that are sorted by all their keys. */
  private static boolean hasTotalOrder(Plan rows) {
    return switch (rows) {
      case Project _, Limit _ -> hasTotalOrder(rows.inputs().getFirst());
      case Sort sort -> isKey(sort.input(), sort.keys().stream().map(SortKey::column).toList());
      default -> false;
    };
  }

  private static boolean isKey(Plan rows, List<Integer> columns) {
    return switch (rows) {
      case Aggregate groups -> columns.containsAll(PlanBuilder.positions(0, groups.keys().size()));
      case Filter _, Window _ -> isKey(rows.inputs().getFirst(), columns);
      case Project(Plan input, List<Expr> values) ->
          isKey(
              input,
              columns.stream()
                  .filter(at -> at < values.size() && values.get(at) instanceof Expr.Input)
                  .map(at -> ((Expr.Input) values.get(at)).index())
                  .toList());
      default -> false;
    };
  }

  private List<Places> columnsOf(Plan plan) {
    int first = scans;
    List<Places> read = new ArrayList<>();
    plan.inputs().forEach(input -> read.addAll(columnsOf(input)));
    switch (plan) {
      case Scan scan -> {
        return columnsOf(scan);
      }
      case Project(_, List<Expr> values) -> {
        return values.stream().map(value -> placesOf(value, read)).toList();
      }
      case Join join -> notePairs(join.condition(), read);
      case Filter(_, Expr condition) -> notePairs(condition, read);
      case Aggregate groups when groups.keys().isEmpty() -> ordering.clear(first, scans);
      case Aggregate _ -> paired.clear(first, scans);
      case Fence(Sort _, boolean secures) when secures -> ordering.clear(first, scans);
      default -> {}
    }
    int width = PlanBuilder.width(plan);
    return IntStream.range(0, width)
        .mapToObj(
            column -> {
              Places sources =
                  together(GroupOrder.sources(plan, column, width, read.size()).map(read::get));
              return isPassedOn(plan, column, read.size()) ? sources : sources.computed();
            })
        .toList();
  }

  private static boolean isPassedOn(Plan plan, int column, int inputWidth) {
    return column < (plan instanceof Aggregate groups ? groups.keys().size() : inputWidth);
  }

  private List<Places> columnsOf(Scan scan) {
    int tiled = bindings.tiledColumnOf(scan);
    if (tiled < 0) {
      return scan.columns().stream().map(_ -> Places.NONE).toList();
    }
    BitSet itself = PlanBuilder.range(scans, scans + 1);
    Places own = new Places(itself, itself, new BitSet());
    ordering.set(scans++);
    return scan.columns().stream().map(column -> column == tiled ? own : Places.NONE).toList();
  }

  private void notePairs(Expr condition, List<Places> columns) {
    for (Expr term : condition.conjuncts()) {
      BitSet places = together(term.inputs().stream().mapToObj(columns::get)).all();
      if (places.cardinality() > 1) {
        paired.or(places);
      }
    }
  }

  /** A value of two places, such as their distance, blurs neither. */
  private static Places placesOf(Expr value, List<Places> columns) {
    if (value instanceof Expr.Input input) {
      return columns.get(input.index());
    } else if (value instanceof Expr.Call call && isLossless(call)) {
      Places shape = placesOf(call.arguments().getFirst(), columns);
      return switch (call.function()) {
        case "st_x" -> new Places(shape.x, Places.NONE.y, shape.blurred);
        case "st_y" -> new Places(Places.NONE.x, shape.y, shape.blurred);
        default -> shape;
      };
    }
    List<Places> read = value.inputs().stream().mapToObj(columns::get).toList();
    return read.stream().filter(places -> !places.all().isEmpty()).distinct().count() > 1
        ? new Places(Places.NONE.x, Places.NONE.y, together(read.stream()).blurred)
        : together(read.stream()).computed();
  }

  private static boolean isLossless(Expr.Call call) {
    return ALWAYS_LOSSLESS.contains(call.function())
        || (LOSSLESS.contains(call.function())
            && call.arguments().stream().noneMatch(argument -> argument.type().isInteger())
            && (call.type().hasPlace() || call.type() == Type.TEXT || call.type() == Type.BYTEA));
  }

  private static Places together(Stream<Places> columns) {
    return columns.reduce(Places.NONE, Places::and);
  }
}
