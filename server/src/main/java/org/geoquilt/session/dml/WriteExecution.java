package org.geoquilt.session.dml;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.geoquilt.catalog.NumberRun;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.gateway.QueryRequest;
import org.geoquilt.cluster.lock.LockClaim;
import org.geoquilt.cluster.lock.RowSuccessors;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.load.ParallelWrite;
import org.geoquilt.cluster.write.load.WrittenItems;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.write.ConstraintChecker;
import org.geoquilt.operator.write.WriteReceipt;
import org.geoquilt.optimizer.Optimizer;
import org.geoquilt.optimizer.cost.CardinalityEstimator;
import org.geoquilt.optimizer.distribution.WritePlacement;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.FewRows;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Rank;
import org.geoquilt.plan.RowConstraints;
import org.geoquilt.plan.RowIds;
import org.geoquilt.plan.Sort;
import org.geoquilt.plan.SortKey;
import org.geoquilt.plan.TableWrite;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.planner.RowRules;

/**
 * Adaptive execution of a statement that changes rows. The first way that works is used:
 *
 * <ol>
 *   <li>If the rows prove to be few, the gateway writes them, which takes the fewest round trips. A
 *       task that finds too many says so at once, and sends none.
 *   <li>The workers write them where they arise, as a {@link ParallelWrite}. If a writer is lost
 *       before the replicas have its rows, the statement runs again on the same snapshot, without
 *       it.
 *   <li>They all pass through the gateway. So do rows that the client must see, or a policy test.
 * </ol>
 */
final class WriteExecution {
  private static final int ATTEMPTS = 3;

  /** In a large cluster, a task may send more than its share of a small write, up to this. */
  private static final int ROWS_OF_ANY_TASK = 1024;

  private static final long BYTES_A_ROW = 1024;

  private final StatementContext context;
  private final Load load;
  private final RowChanges changes;
  private final Runnable checkpoint;

  /** This is null for a statement that adds no rows. */
  private final RowConstraints constraints;

  private final ColumnNumbering numbering;
  private final Optional<NewRowPolicies> policies;
  private final RowSink sink;
  private final QueryRequest request;

  /** The changes, as a plan for the gateway. */
  private final Plan distributed;

  private Optional<String> shunned = Optional.empty();

  /** How many row ids each worker is given. */
  private long idRange;

  /** How the workers have numbered the new rows of the last attempt, or null. */
  private RowIds lastIds;

  WriteExecution(StatementContext context, Load load, RowChanges changes, Runnable checkpoint) {
    this(context, load, changes, Optional.empty(), checkpoint);
  }

  /** Without a snapshot, it reads all that the transaction sees at this moment. */
  WriteExecution(
      StatementContext context,
      Load load,
      RowChanges changes,
      Optional<Snapshot> snapshot,
      Runnable checkpoint) {
    this.context = context;
    this.load = load;
    this.changes = changes;
    this.checkpoint = checkpoint;
    constraints =
        changes.adds()
            ? new RowRules(changes.table(), context).constraints().carrying(changes.carried())
            : null;
    numbering =
        new ColumnNumbering(context, load, changes.table(), changes.numbered(), changes::assigns);
    policies =
        switch (changes.kind()) {
          case INSERT -> NewRowPolicies.of(context, changes.table(), Policy.Command.INSERT);
          case UPDATE -> NewRowPolicies.of(context, changes.table(), Policy.Command.UPDATE);
          case DELETE, COPY -> Optional.empty();
        };
    sink =
        new RowSink(
            load,
            changes.table(),
            numbering,
            constraints == null ? null : new ConstraintChecker(constraints),
            policies,
            context.invalidShapes());
    request = context.queries().request(changes.plan(), snapshot);
    distributed = QueryDriver.plan(request);
  }

  /**
   * How the workers can write.
   *
   * @param plan distributed
   * @param rowIds how many must be reserved
   * @param ids given the first of those; null if no rows are added
   */
  private record Route(Plan plan, long rowIds, LongFunction<RowIds> ids) {}

  /** Returns the number of rows. */
  long run() {
    // A plan that still calls a sequence function must run once, and at the gateway.
    if (!WritePlacement.endsInTasks(distributed)
        || policies.isPresent()
        || Determinism.sequenceCalls(request.plan()).findAny().isPresent()
        || (numbering.fillsColumns() && !numbering.canFollowTasks(constraints))) {
      return throughGateway((_, _) -> {});
    }
    OptionalLong rows = ifFew();
    if (rows.isEmpty()) {
      idRange = RowIds.rangeFor(expectedRows() / Math.max(1, load.workers().size()));
    }
    for (int attempt = 0; attempt < ATTEMPTS && rows.isEmpty(); attempt++) {
      Optional<Route> route = route();
      if (route.isEmpty()) {
        break;
      }
      rows = attemptWithinRange(route.get());
      rows.ifPresent(this::recordDeleted);
    }
    return rows.orElseGet(() -> throughGateway((_, _) -> {}));
  }

  /**
   * The workers do not say which rows they have deleted, so a query finds those to lock. If it
   * might find others, they must be as many, and all be gone.
   */
  private void recordDeleted(long count) {
    if (!changes.removes() || count == 0) {
      return;
    }
    long table = changes.table().id();
    LongSet found = new LongOpenHashSet();
    if (count <= LockClaim.MAX_ITEMS && Determinism.isDeterministic(changes.selection())) {
      Plan ids =
          new Project(
              request.plan(), List.of(PlanBuilder.columns(request.plan()).get(changes.oldId())));
      drain(
          Optimizer.plan(ids, request.snapshot()),
          rows ->
              found.addAll(
                  LongArrayList.wrap(((LongVector) rows.column(0).flat()).values(), rows.size())));
    }
    long[] deleted = found.toLongArray();
    boolean areKnown =
        deleted.length == count
            && (Determinism.isRepeatable(changes.selection())
                || load.countSeen(table, deleted, context.transaction().loadQueries()) == 0);
    load.recorded()
        .ifPresent(
            areKnown
                ? items -> items.noteDeleted(LongList.of(deleted))
                : WrittenItems::noteUnlistedRows);
    if (changes.adds()) {
      load.noteUpdateByWorkers(
          table,
          areKnown && lastIds instanceof RowIds.Shifted shift
              ? new RowSuccessors(deleted, shift.of(deleted), true)
              : RowSuccessors.UNKNOWN);
    }
  }

  private double expectedRows() {
    return new CardinalityEstimator(request.snapshot()).rows(request.plan());
  }

  private boolean isSorted() {
    return changes.kind() == RowChanges.Kind.INSERT && WritePlacement.isSorted(changes.plan());
  }

  /**
   * Returns the number of rows. The consumer is given each batch of the plan, and what {@link
   * RowSink#apply} made of it.
   */
  long throughGateway(BiConsumer<Batch, Batch> applied) {
    return apply(inOrder(distributed), applied);
  }

  /** The same for RETURNING. Deleted rows come as they were loaded too, and so not by place. */
  long returning(Consumer<Batch> stored) {
    return apply(
        changes.removes() ? byOldIds(distributed) : distributed, (_, rows) -> stored.accept(rows));
  }

  private long apply(Plan plan, BiConsumer<Batch, Batch> applied) {
    return drain(plan, rows -> applied.accept(rows, sink.apply(changes, rows, Optional.empty())));
  }

  /** Gives the rows of an INSERT as they would be stored, but stores none. */
  void propose(Consumer<Batch> proposed) {
    List<Integer> columns = PlanBuilder.positions(0, changes.table().columns().size());
    drain(distributed, rows -> proposed.accept(sink.finish(rows, columns)));
  }

  private Plan inOrder(Plan rows) {
    return changes.keepsOrder() ? byOldIds(rows) : rows;
  }

  private Plan byOldIds(Plan rows) {
    return new Sort(rows, SortKey.ascending(List.of(changes.oldId())), Long.MAX_VALUE);
  }

  /**
   * It is not tried where finding too many rows would cost as much as finding all, unless all rows
   * of the table would then have to be locked, or it is a sort that should give few.
   */
  private OptionalLong ifFew() {
    long few = Long.parseLong(context.setting(Setting.SMALL_WRITE));
    boolean mustSeeIds = changes.removes() && !Determinism.isRepeatable(changes.selection());
    boolean mayBeWasted =
        isSorted()
            ? expectedRows() > few
            : !changes.keepsOrder() && !mustSeeIds && WritePlacement.blocks(distributed);
    if (few == 0 || mayBeWasted) {
      return OptionalLong.empty();
    }
    long each = Math.max(few / Math.max(1, load.workers().size()), Math.min(few, ROWS_OF_ANY_TASK));
    Plan ofTasks =
        WritePlacement.whereMade(distributed, rows -> FewRows.of(rows, each, each * BYTES_A_ROW));
    boolean[] tooMany = {false};
    long count =
        drain(
            inOrder(new FewRows(ofTasks, few, few * BYTES_A_ROW)),
            rows -> {
              tooMany[0] = FewRows.areTooMany(rows);
              if (!tooMany[0]) {
                sink.apply(changes, rows, Optional.empty());
              }
            });
    return tooMany[0] ? OptionalLong.empty() : OptionalLong.of(count);
  }

  /** Nothing if the rows have an order that only the gateway can keep. */
  private Optional<Route> route() {
    List<String> workers = load.workers();
    return switch (changes.kind()) {
      case DELETE -> Optional.of(new Route(distributed, 0, _ -> null));
      case INSERT ->
          isSorted()
              ? byRanks(distributed)
              : Optional.of(
                  new Route(
                      distributed,
                      workers.size() * idRange,
                      first -> new RowIds.Allotted(workers, first, idRange)));
      case UPDATE -> numbering.fillsColumns() ? bySorting() : byShifting().or(this::bySorting);
      case COPY ->
          numbering.fillsColumns()
              ? bySorting()
              : Optional.of(new Route(distributed, 0, _ -> RowIds.Shifted.KEPT));
    };
  }

  private Optional<Route> byShifting() {
    Table table = request.snapshot().table(changes.table().id()).orElseThrow();
    Plan spans = Optimizer.plan(RowIdSpans.of(table), request.snapshot());
    return RowIdSpans.shift(context.queries().run(request, spans), table.rows())
        .map(shift -> new Route(distributed, shift.length(), shift::plus));
  }

  private Optional<Route> bySorting() {
    return byRanks(Optimizer.plan(inOrder(request.plan()), request.snapshot()));
  }

  /** Serial numbers follow the ranks, and must have no gaps. */
  private Optional<Route> byRanks(Plan sorted) {
    if (!WritePlacement.endsInRanges(sorted)
        || (numbering.fillsColumns() && WritePlacement.filtersSortedRows(sorted))) {
      return Optional.empty();
    }
    long length = load.workers().size() * idRange;
    return Optional.of(
        new Route(
            WritePlacement.ranked(sorted, shunned),
            length,
            first -> new RowIds.ByRank(first, length)));
  }

  /** A worker that runs out of row ids fails with 54000. The next attempt then gets the most. */
  private OptionalLong attemptWithinRange(Route route) {
    try {
      return attempt(route);
    } catch (SqlException failure) {
      Optional<String> loser = Rank.loserIn(failure);
      if (loser.isPresent()) {
        shunned = loser.filter(_ -> load.workers().size() > 1);
        return OptionalLong.empty();
      }
      if (failure.state() != SqlState.PROGRAM_LIMIT_EXCEEDED || idRange == RowIds.MAX_RANGE) {
        throw failure;
      }
      idRange = RowIds.MAX_RANGE;
      return OptionalLong.empty();
    }
  }

  private OptionalLong attempt(Route route) {
    try (ParallelWrite write = load.beginParallelWrite(changes.table().id(), route.rowIds)) {
      lastIds = route.ids.apply(write.firstRowId());
      Optional<RowIds> ids = Optional.ofNullable(lastIds);
      Optional<TableWrite.Additions> additions =
          ids.map(
              each ->
                  new TableWrite.Additions(
                      constraints,
                      numbering.increments(),
                      each,
                      changes.table().log().columnIds(),
                      Math.min(Runtime.getRuntime().maxMemory(), load.smallestWorkerHeap())));
      List<WriteReceipt> receipts = new ArrayList<>();
      long resultRows =
          drain(
              WritePlacement.whereMade(
                  route.plan,
                  rows -> new TableWrite(rows, write.id(), additions, changes.removes(), shunned)),
              rows -> receive(rows, ids, receipts));
      long spooled = receipts.stream().mapToLong(WriteReceipt::rows).sum();
      Map<Integer, NumberRun> numbers =
          spooled > 0 && changes.adds() ? numbering.reserve(receipts, spooled) : Map.of();
      Optional<String> loser = write.finish(receipts, numbers, checkpoint);
      shunned = loser.filter(_ -> load.workers().size() > 1);
      if (loser.isEmpty()) {
        receipts.forEach(receipt -> context.invalidShapes().add(receipt.invalidShapes()));
      }
      return loser.isEmpty()
          ? OptionalLong.of(resultRows - receipts.size() + spooled)
          : OptionalLong.empty();
    }
  }

  /** Rows that have no receipt arose at the gateway after all, such as a few groups. */
  private void receive(Batch rows, Optional<RowIds> ids, List<WriteReceipt> receipts) {
    Vector encoded = rows.columns().getLast();
    IntArrayList own = new IntArrayList();
    for (int row = 0; row < rows.size(); row++) {
      if (encoded.isNull(row)) {
        own.add(row);
      } else {
        receipts.add(WriteReceipt.CODEC.decode((byte[]) encoded.get(row)));
      }
    }
    if (!own.isEmpty()) {
      sink.apply(
          changes,
          rows.take(own.toIntArray()),
          ids.filter(RowIds.Shifted.class::isInstance).map(RowIds.Shifted.class::cast));
    }
  }

  private long drain(Plan plan, Consumer<Batch> sink) {
    return DmlStatements.drain(context.queries().run(request, plan), checkpoint, sink);
  }
}
