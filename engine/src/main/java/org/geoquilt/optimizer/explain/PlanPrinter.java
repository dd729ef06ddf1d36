package org.geoquilt.optimizer.explain;

import static org.geoquilt.plan.PlanBuilder.concat;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.operator.JoinMeter;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.optimizer.cost.NestedLoops;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.AggregateCall;
import org.geoquilt.plan.DistributedPlan;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.FinalAggregate;
import org.geoquilt.plan.FragmentScan;
import org.geoquilt.plan.Gather;
import org.geoquilt.plan.Generate;
import org.geoquilt.plan.GroupLimit;
import org.geoquilt.plan.HaloScan;
import org.geoquilt.plan.IterativeDeepening;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinKind;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.JoinStrategy;
import org.geoquilt.plan.Limit;
import org.geoquilt.plan.NearestJoin;
import org.geoquilt.plan.NearestSearch;
import org.geoquilt.plan.PartialAggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.RemoteProbe;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.SpatialJoin;
import org.geoquilt.plan.Union;
import org.geoquilt.plan.Values;
import org.geoquilt.plan.Window;
import org.geoquilt.tiling.Layout;

/**
 * The text of EXPLAIN. It only reads the optimiser's decisions from the plan, and takes none. Rows
 * flow upwards, and the first input of a join streams through it.
 */
public final class PlanPrinter {
  private final Snapshot snapshot;
  private final boolean countsTiles;
  private final Map<String, String> joins;

  /** The names of the joins whose counts have been printed. */
  private final Set<String> printed = new HashSet<>();

  public PlanPrinter(Snapshot snapshot) {
    this(snapshot, true, Map.of());
  }

  /**
   * Prepares to print one plan.
   *
   * @param snapshot for the names and sizes of tables, and the number of tiles
   * @param countsTiles whether it tells how many tiles each stage visits
   * @param joins what each join has done, by its {@link JoinMeter}'s name
   */
  public PlanPrinter(Snapshot snapshot, boolean countsTiles, Map<String, String> joins) {
    this.snapshot = snapshot;
    this.countsTiles = countsTiles;
    this.joins = joins;
  }

  public List<String> lines(Plan plan) {
    ExplainNode root = step(plan);
    List<String> lines =
        new ExplainNode("At the gateway", List.of(), List.of(root), root.columns()).lines();
    joins.forEach(
        (name, line) -> {
          if (!printed.contains(name)) {
            lines.add("Added while running, " + name + ": " + line);
          }
        });
    return lines;
  }

  /** Joins that are written alike share their counts. */
  private List<String> actual(Supplier<String> join) {
    String name = joins.isEmpty() ? "" : join.get();
    if (!joins.containsKey(name)) {
      return List.of();
    }
    return List.of(
        (printed.add(name) ? "Actual: " : "Actual, together with a like join: ") + joins.get(name));
  }

  private ExplainNode step(Plan plan) {
    if (plan instanceof SpatialJoin join) {
      return spatialJoin(step(join.input()), join.edge());
    } else if (plan instanceof NearestSearch search) {
      return nearest(search);
    }
    long shown = plan instanceof IterativeDeepening ? 1 : Long.MAX_VALUE;
    List<ExplainNode> inputs = plan.inputs().stream().limit(shown).map(this::step).toList();
    List<String> names = inputs.stream().flatMap(input -> input.columns().stream()).toList();
    List<String> columns = fit(columns(plan, names), plan.types().size());
    if (plan instanceof Project) {
      ExplainNode input = inputs.getFirst();
      return new ExplainNode(input.title(), input.details(), input.inputs(), columns);
    }
    List<String> actual =
        plan instanceof Join join ? actual(() -> JoinMeter.nameOf(join)) : List.of();
    return new ExplainNode(
        title(plan, names), concat(details(plan, names), actual), inputs, columns);
  }

  private String title(Plan plan, List<String> names) {
    return switch (plan) {
      case Scan scan -> "Scan %s (%d rows)".formatted(scan.shownName(), table(scan).rows());
      case Values values -> "Values (%d rows)".formatted(values.rows().size());
      case Filter filter -> "Filter " + ExpressionPrinter.of(filter.condition(), names);
      case Join join ->
          kind(join.kind()) + " join on " + ExpressionPrinter.of(join.condition(), names);
      case Aggregate _ -> "Aggregate " + String.join(", ", columns(plan, names));
      case Sort sort ->
          "Sort by "
              + sort.keys().stream().map(key -> key(key, names)).collect(Collectors.joining(", "))
              + (sort.limit() == Long.MAX_VALUE ? "" : ", first " + sort.limit());
      case Limit limit ->
          "Limit "
              + (limit.count() == Long.MAX_VALUE ? "all" : limit.count())
              + (limit.offset() == 0 ? "" : " offset " + limit.offset());
      case DistributedPlan step -> step.describe();

      case GroupLimit limit ->
          "First %d of each group, by %s"
              .formatted(
                  limit.count(),
                  limit.order().stream()
                      .map(key -> key(key, names))
                      .collect(Collectors.joining(", ")));
      case Union _ -> "Union all";
      case IterativeDeepening attempts ->
          "The first of %d ever wider searches that finds %d rows; the narrowest is shown"
              .formatted(attempts.inputs().size(), attempts.rows());
      case Window _,
          Fence _,
          Project _,
          Generate _,
          NearestJoin _,
          NearestSearch _,
          SpatialJoin _,
          FragmentScan _,
          HaloScan _,
          RemoteProbe _ ->
          plan.getClass().getSimpleName();
    };
  }

  private List<String> details(Plan plan, List<String> names) {
    if (plan instanceof Gather(_, Gather.Pruning(KeyRanges ranges, boolean dynamic))) {
      String moves = "Moves: the rows of the step below, which runs on the workers";
      if (!countsTiles) {
        return List.of(moves);
      }
      Layout layout = snapshot.layout();
      return List.of(
          "Tiles: %d of %d%s"
              .formatted(
                  layout.countTouching(ranges),
                  layout.tiles().size(),
                  dynamic ? ", before dynamic pruning" : ""),
          moves);
    }
    if (new NestedLoops(new CardinalityEstimator(snapshot)).isOne(plan)) {
      return List.of("Strategy: compares every pair");
    }
    return plan instanceof Scan scan
        ? condition("Filter", scan.filter(), columns(scan, names))
        : List.of();
  }

  private List<String> columns(Plan plan, List<String> names) {
    return switch (plan) {
      case Scan scan -> scan.columns().stream().map(column -> column(scan, column)).toList();

      case Project project -> ExpressionPrinter.of(project.expressions(), names);
      case Aggregate whole -> groups(whole.keys(), whole.calls(), names);
      case PartialAggregate partial -> groups(partial.keys(), partial.calls(), names);
      case FinalAggregate last -> names.stream().limit(last.types().size()).toList();
      case Window window ->
          concat(names, window.calls().stream().map(call -> call(call.function(), names)).toList());
      default -> names;
    };
  }

  private ExplainNode spatialJoin(ExplainNode input, JoinEdge edge) {
    return spatialJoin(input, edge, () -> JoinMeter.nameOf(edge));
  }

  private ExplainNode spatialJoin(ExplainNode input, JoinEdge edge, Supplier<String> name) {
    ExplainNode side = side(edge.side());
    List<String> both = concat(input.columns(), side.columns());
    String distance =
        edge.probe().distance() == null
            ? "distance"
            : ExpressionPrinter.of(edge.probe().distance(), input.columns());
    List<String> operands =
        List.of(
            ExpressionPrinter.of(edge.probe().geometry(), input.columns()),
            geometry(edge.side()),
            distance);
    return new ExplainNode(
        kind(edge.kind())
            + " spatial join on "
            + ExpressionPrinter.of(edge.predicate().test(), operands),
        concat(
            concat(condition("Join filter", edge.residual(), both), describe(edge.strategy())),
            actual(name)),
        List.of(input, side),
        edge.kind().outputsRight() ? both : input.columns());
  }

  private ExplainNode nearest(NearestSearch search) {
    ExplainNode input = step(search.input());
    List<String> probes = concat(input.columns(), List.of("position", "radius"));
    ExplainNode joined =
        spatialJoin(
            new ExplainNode(input.title(), input.details(), input.inputs(), probes),
            search.edge(),
            () -> JoinMeter.nameOf(search));
    List<String> side = joined.columns().subList(probes.size(), joined.columns().size());
    String title = "%s, for the nearest %s".formatted(joined.title(), search.count());
    return new ExplainNode(title, joined.details(), joined.inputs(), concat(input.columns(), side));
  }

  private static List<String> describe(JoinStrategy strategy) {
    String moves =
        switch (strategy) {
          case COLOCATED -> "nothing; a point's matches are all in its tile";
          case REFERENCE_POINT -> "only pairs with giants; a tile reports the pairs that it owns";
          case REMOTE_PROBE ->
              "only rows of the first input whose search reaches another worker's tiles";
          case BROADCAST -> "the second input, to the tasks that need it";
          case HALO -> "only rows of the second input that are near another worker's tiles";
        };
    return List.of(
        "Strategy: " + strategy.name().toLowerCase(Locale.ROOT).replace('_', ' '),
        "Moves: " + moves);
  }

  private ExplainNode side(JoinSide side) {
    ExplainNode rows =
        switch (side) {
          case JoinSide.BroadcastSide broadcast -> step(broadcast.rows());
          case JoinSide.IndexedSide indexed -> indexedSide(indexed);
        };
    List<String> outputs = ExpressionPrinter.of(side.outputs(), rows.columns());
    return new ExplainNode(rows.title(), rows.details(), rows.inputs(), outputs);
  }

  private ExplainNode indexedSide(JoinSide.IndexedSide indexed) {
    ExplainNode scan = step(indexed.scan());
    ExplainNode rows =
        new ExplainNode(
            scan.title().replaceFirst("Scan", "Index scan"),
            scan.details(),
            List.of(),
            scan.columns());
    for (JoinEdge edge : indexed.edges()) {
      rows = spatialJoin(rows, edge);
    }
    List<String> filter = condition("Filter", indexed.filter(), rows.columns());
    return new ExplainNode(
        rows.title(), concat(rows.details(), filter), rows.inputs(), rows.columns());
  }

  private String geometry(JoinSide side) {
    return switch (side) {
      case JoinSide.IndexedSide indexed ->
          column(indexed.scan(), indexed.scan().columns().getFirst());
      case JoinSide.BroadcastSide broadcast ->
          ExpressionPrinter.of(
              broadcast.operand().geometry(),
              new PlanPrinter(snapshot).step(broadcast.rows()).columns());
    };
  }

  private Table table(Scan scan) {
    return snapshot.table(scan.table()).orElseThrow();
  }

  private String column(Scan scan, int column) {
    String name =
        column == Scan.HULL
            ? "raster_hull"
            : column < 0 ? "row_id" : table(scan).columns().get(column).name();
    return scan.shownName() + "." + name;
  }

  private static List<String> groups(
      List<Integer> keys, List<AggregateCall> calls, List<String> names) {
    return Stream.concat(keys.stream().map(names::get), calls.stream().map(c -> call(c, names)))
        .toList();
  }

  private static String call(AggregateCall call, List<String> names) {
    List<String> arguments = call.arguments().stream().map(names::get).toList();
    if (call.function().equals(AggregateCall.WEIGHTED_COUNT)) {
      return arguments.getLast();
    }
    return call.function()
        + "("
        + (call.distinct() ? "distinct " : "")
        + String.join(", ", arguments)
        + ")";
  }

  private static String key(SortKey key, List<String> names) {
    return names.get(key.column()) + (key.descending() ? " desc" : "");
  }

  private static String kind(JoinKind kind) {
    return kind.name().charAt(0) + kind.name().substring(1).toLowerCase(Locale.ROOT);
  }

  private static List<String> condition(String label, Expr condition, List<String> names) {
    return condition.equals(Expr.TRUE)
        ? List.of()
        : List.of(label + ": " + ExpressionPrinter.of(condition, names));
  }

  /** Exactly so many names; columns that have none are numbered. */
  private static List<String> fit(List<String> names, int count) {
    return IntStream.range(0, count)
        .mapToObj(column -> column < names.size() ? names.get(column) : "column" + (column + 1))
        .toList();
  }
}
