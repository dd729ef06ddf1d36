package org.geoquilt.sql.planner;

import com.google.common.base.Suppliers;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.TableScan;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.catalog.VisibleSummaries;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Fence;
import org.geoquilt.plan.Filter;
import org.geoquilt.plan.Guard;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.SortKey;
import org.geoquilt.sql.translator.Bindings;
import org.geoquilt.sql.translator.ColumnUses;
import org.geoquilt.sql.translator.ViewQuery;
import org.geoquilt.sql.tree.ColumnNames;

/**
 * Checks the privileges of one query on its tables and views, and gives it only the rows that it
 * may reach. A view's query and a policy's condition each have their own, since a view reads as its
 * owner.
 */
final class TableAccess {
  private final NameEnvironment environment;
  private final StatementRights rights;
  private final String role;

  /** The oids of the tables whose policies lead to this query. */
  private final Set<Long> expanding;

  /** Has a table for each mention of one that the statement's role cannot read in full. */
  private final List<Table> concealed;

  private final ViewReads reads;
  private final SnapshotRights earlier;

  /**
   * In a refresh, these are the owners of the views that lead to this query. It is null elsewhere,
   * where the rows go to the client and not into a table that those owners may read.
   */
  private List<String> authors;

  private boolean readsAsInvoker;
  private boolean isPolicy;
  private Supplier<ColumnUses> uses;

  /** The mention whose rows are updated or deleted, or null. */
  private TableScan target;

  private Policy.Command targetCommand;

  /** Gives the part of today's table in which the rows that are read of its past can be left. */
  private UnaryOperator<Table> remaining = UnaryOperator.identity();

  TableAccess(NameEnvironment environment, StatementRights rights) {
    this(
        environment,
        rights,
        rights.role(),
        Set.of(),
        new ArrayList<>(),
        ViewReads.outermost(),
        new SnapshotRights(rights));
  }

  private TableAccess(
      NameEnvironment environment,
      StatementRights rights,
      String role,
      Set<Long> expanding,
      List<Table> concealed,
      ViewReads reads,
      SnapshotRights earlier) {
    this.environment = environment;
    this.rights = rights;
    this.role = role;
    this.expanding = expanding;
    this.concealed = concealed;
    this.reads = reads;
    this.earlier = earlier;
  }

  TableAccess forView(Table view) {
    rights.noteText(rights.current(view));
    if (!readerOf(view).equals(rights.role()) || isLent()) {
      earlier.checkNotRedefined(view);
    }
    TableAccess inner =
        new TableAccess(
            environment,
            rights,
            readerOf(view),
            expanding,
            concealed,
            reads.ofInnerView(),
            earlier.forView(view));
    if (authors != null) {
      inner.authors = PlanBuilder.concat(authors, List.of(rights.current(view).owningRole()));
      inner.readsAsInvoker =
          rights.current(view).protection().has(Protection.Option.SECURITY_INVOKER);
    }
    return inner;
  }

  /** Returns this query's access to some rows of the past. */
  TableAccess of(ChangedRows rows) {
    PastSnapshot past = rows.version();
    NameEnvironment then =
        new SnapshotEnvironment(environment, past.definitions(), Optional.of(past));
    TableAccess inner = new TableAccess(then, rights, role, expanding, concealed, reads, earlier);
    inner.uses = uses;
    inner.remaining = rows::remainingIn;
    return inner;
  }

  /** Whether this query is a policy's, or reads with another role's rights. */
  private boolean isLent() {
    return isPolicy || !role.equals(rights.role());
  }

  /** A view or a policy may hide something by a function, so a replaced body must not run there. */
  void checkCanCall(UserFunction function) {
    if (isLent()) {
      earlier.checkNotRedefined(function);
      environment
          .past()
          .filter(_ -> !rights.authority().hasPrivilegesOf(role))
          .ifPresent(past -> PastTable.checkNotReplaced(function, past));
    }
  }

  /**
   * Says that the query's rows are stored in a materialised view, as that view's owner. The bodies
   * of the inlined functions read with that owner's rights, as an invoker's view does.
   */
  void beginRefresh(List<UserFunction> inlined) {
    authors = inlined.stream().map(function -> rights.current(function).owningRole()).toList();
    readsAsInvoker = !inlined.isEmpty();
  }

  /**
   * An invoker's view lends nobody's rights. So whoever has written it, or a view above it, must
   * not be able to make a refresh store what only the materialised view's owner can read.
   */
  private void checkAuthorsCanRead(BoundTable bound, Supplier<List<Integer>> named) {
    Table table = rights.current(bound.table());
    for (String author : authors) {
      Authority authority = rights.authorityOf(author);
      if (!authority.hasPrivilegesOf(role)) {
        checkCanRead(author, bound.table(), named);
        if (authority.isSubjectToPolicies(table)
            && !(authority().isSubjectToPolicies(table)
                && authority
                    .policiesFor(Policy.Command.SELECT, table)
                    .equals(authority().policiesFor(Policy.Command.SELECT, table)))) {
          throw new SqlException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "a view of \"%s\" would store rows of %s that are hidden from that role"
                  .formatted(author, Authority.describe(table)),
              "Check that view's text, and give it the owner of the materialized view.",
              null);
        }
      }
    }
  }

  private String readerOf(Table view) {
    Table current = rights.current(view);
    return current.protection().has(Protection.Option.SECURITY_INVOKER)
        ? rights.role()
        : current.owningRole();
  }

  /** Fails with 42P17 if the policies on the table's stored rows lead back to themselves. */
  TableAccess forPolicyOf(Table table, boolean ofStoredRows) {
    if (expanding.contains(table.oid())) {
      throw new SqlException(
          SqlState.INVALID_OBJECT_DEFINITION,
          "infinite recursion detected in policy for relation \"" + table.name() + "\"");
    }
    TableAccess inner =
        new TableAccess(
            environment.present(),
            rights,
            role,
            ofStoredRows ? Sets.union(expanding, Set.of(table.oid())) : expanding,
            new ArrayList<>(),
            ViewReads.outermost(),
            earlier);
    inner.isPolicy = true;
    rights.noteText(rights.current(table));
    if (authors != null) {
      inner.authors = List.of(rights.current(table).owningRole());
      inner.readsAsInvoker = true;
    }
    return inner;
  }

  void checkCanApplyPolicies(Table table, Policy.Command command) {
    earlier.checkCanApplyPolicies(table, command, authority());
  }

  void checkPoliciesFit(Table table) {
    earlier.checkPoliciesFit(table);
  }

  NameEnvironment environment() {
    return environment;
  }

  StatementRights rights() {
    return rights;
  }

  Authority authority() {
    return rights.authorityOf(role);
  }

  /** Says which query is about to be translated. */
  void begin(RelNode query) {
    uses = Suppliers.memoize(() -> new ColumnUses(query, 0));
  }

  /**
   * Says that the query selects the rows that an UPDATE or a DELETE changes. Their table is the
   * first in its FROM clause, and their ids and columns are its first outputs.
   */
  void beginChange(RelNode query, Table table, Policy.Command command) {
    uses = Suppliers.memoize(() -> new ColumnUses(query, 1 + table.columns().size()));
    target = firstTableOf(query);
    targetCommand = command;
  }

  /** As in PostgreSQL, a RETURNING list reads the changed rows only if it names a column. */
  void beginReturning(RelNode list) {
    if (!uses.get().of(firstTableOf(list)).isEmpty()) {
      rights.noteReadsChangedRows();
    }
  }

  private static TableScan firstTableOf(RelNode query) {
    return query instanceof TableScan scan ? scan : firstTableOf(query.getInput(0));
  }

  /** These show an administrator secrets, which another's view could pass on to its owner. */
  void checkCanReadSystemTable(String name) {
    if (Set.of("system.audit", "system.definitions", "system.load_fates").contains(name)
        && rights.authority().holds(Role.ADMINISTRATOR)
        && !authority().holds(Role.ADMINISTRATOR)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for %s in a view of \"%s\"".formatted(name, role));
    }
  }

  void checkCanRead(Sequence sequence) {
    rights.require(role, Privilege.SELECT, sequence, Grant.WHOLE);
  }

  private void checkCanRead(BoundTable bound, Supplier<List<Integer>> named) {
    checkCanRead(role, bound.table(), named);
    if (readsAsInvoker) {
      checkAuthorsCanRead(bound, named);
    }
  }

  private void checkCanRead(String reader, Table table, Supplier<List<Integer>> named) {
    if (rights.authorityOf(reader).has(Privilege.SELECT, rights.current(table))) {
      rights.requireWhole(reader, table, named);
    } else {
      rights.require(reader, Privilege.SELECT, table, Authority.ANY_COLUMN);
      named.get().forEach(column -> rights.require(reader, Privilege.SELECT, table, column));
    }
  }

  /** Gives the ids of the columns that the query names. A ctid counts as the whole table. */
  private Supplier<List<Integer>> namedColumns(BoundTable bound, TableScan mention) {
    Supplier<ColumnUses> ofQuery = uses;
    return () -> namedColumns(ofQuery.get(), bound, mention);
  }

  private static List<Integer> namedColumns(ColumnUses uses, BoundTable bound, TableScan mention) {
    return uses.of(mention).stream()
        .filter(at -> !mention.getRowType().getFieldNames().get(at).equals(ColumnNames.ROW_ID))
        .mapToObj(
            at ->
                at < bound.positions().size()
                    ? bound.table().columnIds().ids().get(bound.positions().get(at))
                    : Grant.WHOLE)
        .toList();
  }

  /** See {@link Bindings#permittedRows}. */
  Plan rows(BoundTable bound, TableScan mention, StatementBindings bindings) {
    if (rights.rewrites(bound.table())) {
      rights.noteRead(bound.table());
      return bound.scan(bound.table().name());
    }
    return rows(bound, namedColumns(bound, mention), commandsOf(bound, mention), bindings);
  }

  /** Returns all the columns and the id of every row, to which no policy can be applied. */
  Plan storedRows(Table table, StatementBindings bindings) {
    rights.requireOnAllRows(Privilege.SELECT, table);
    List<Integer> all = PlanBuilder.concat(table.columnIds().ids(), List.of(Grant.WHOLE));
    return rows(BoundTable.whole(table), () -> all, List.of(Policy.Command.SELECT), bindings);
  }

  private Plan rows(
      BoundTable bound,
      Supplier<List<Integer>> named,
      List<Policy.Command> commands,
      StatementBindings bindings) {
    Table table = rights.current(bound.table());
    if (commands.contains(Policy.Command.SELECT)) {
      checkCanRead(bound, named);
      earlier.checkCanRead(bound.table(), named, authority());
    }
    Optional<PastTable> past = PastTable.of(table, environment);
    List<Integer> droppedColumns =
        past.map(then -> checkCanReadPast(then, named)).orElse(List.of());
    String name = hidesRemovedRows(table, past) ? Scan.hidingPastOf(table.name()) : table.name();
    if (!droppedColumns.isEmpty() || !statementCanReadAll(table)) {
      name = Scan.CONCEALED;
      rights.noteConcealedData();
      concealed.add(table);
      reads.noteConcealedTable();
    }
    Plan rows =
        authority().isSubjectToPolicies(table)
            ? filtered(bound, name, named, commands, bindings)
            : unfiltered(bound, name, named);
    if (rows instanceof Scan && isLent() && VisibleSummaries.hidesRemovedRows(authority(), table)) {
      // Deletion is the innermost barrier, since the view's owner may not see every row either.
      rows = new Filter(rows, new Guard(Expr.TRUE, true).term());
    }
    int tiled = Column.tiledAmong(table.columns());
    boolean hidesPlaces =
        tiled >= 0
            && commands.contains(Policy.Command.SELECT)
            && (!authority().has(Privilege.SELECT, table, table.columnIds().ids().get(tiled))
                || droppedColumns.contains(table.columnIds().ids().get(tiled)));
    return hidesPlaces
        ? Fence.securityBarrier(rows, SortKey.ascending(List.of(bound.positions().size())))
        : rows;
  }

  /**
   * The role reader sees the tiles and the work on them, which tell roughly where rows have lain.
   * So its queries keep their speed, and only a plan that is shown to it is made without the
   * summaries.
   */
  private boolean hidesRemovedRows(Table table, Optional<PastTable> past) {
    Authority reader = rights.authority();
    return (rights.showsPlan() || !reader.holds(Role.READER))
        && Stream.concat(Stream.of(table), past.flatMap(PastTable::today).stream())
            .anyMatch(state -> VisibleSummaries.hidesRemovedRows(reader, state));
  }

  private boolean statementCanReadAll(Table table) {
    return rights.canReadAll(table, environment.snapshot().namespace())
        && PastTable.of(table, environment)
            .flatMap(PastTable::today)
            .map(today -> rights.canReadAll(today, environment.present().snapshot().namespace()))
            .orElse(true);
  }

  /**
   * Returns the ids of the columns that the statement's role cannot read because they have been
   * dropped. A view's owner does not lend its right to what has been dropped or replaced.
   */
  private List<Integer> checkCanReadPast(PastTable past, Supplier<List<Integer>> named) {
    past.checkCanUseSchema(authority());
    past.checkStillExists(rights.authority());
    past.checkNotRefreshed(rights.authority());
    if (!past.isAsToday()) {
      reads.noteChangedRelation();
    }
    List<Integer> hidden = past.hiddenColumns(rights.authority());
    for (int column : hidden) {
      // Row ids tell of the column by which the rows were placed, which may be this one.
      if (!Collections.disjoint(named.get(), List.of(column, Grant.WHOLE))) {
        throw past.denied(
            "The column \"%s\" has been dropped, so only the table's owner can read it."
                .formatted(past.then().column(column).orElseThrow().name()));
      }
    }
    return hidden;
  }

  /** An UPDATE or a DELETE also reads its table if it names a column, also in RETURNING. */
  private List<Policy.Command> commandsOf(BoundTable bound, TableScan mention) {
    if (!mention.equals(target)) {
      return List.of(Policy.Command.SELECT);
    } else if (namedColumns(bound, mention).get().isEmpty() && !rights.readsChangedRows()) {
      return List.of(targetCommand);
    }
    rights.noteReadsChangedRows();
    return List.of(Policy.Command.SELECT, targetCommand);
  }

  private Plan filtered(
      BoundTable bound,
      String name,
      Supplier<List<Integer>> named,
      List<Policy.Command> commands,
      StatementBindings bindings) {
    Table table = rights.current(bound.table());
    // Rows that the workers wrote are numbered by place, so a gap in the ids would show a hidden
    // one.
    if (named.get().contains(Grant.WHOLE)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied for the row ids of table " + table.name(),
          "A table with row security needs a primary key to tell its rows apart.",
          null);
    }
    rights.notePolicies();
    checkPoliciesFit(bound.table());
    BiFunction<Plan, Table, Plan> policies =
        (scan, guarded) -> RowSecurity.filterStoredRows(scan, guarded, commands, bindings);
    Optional<PastTable> past = PastTable.of(table, environment);
    if (past.isEmpty()) {
      return columnsOf(bound, policies.apply(BoundTable.whole(table).scan(name), table));
    }
    return PolicyConditions.of(authority(), table).passesAllOf(PolicyConditions.NONE)
        ? unfiltered(bound, name, named)
        : columnsOf(bound, past.get().unchangedRows(policies, remaining, environment));
  }

  /** Returns the rows of a table from which no policy hides any, though a view may. */
  private Plan unfiltered(BoundTable bound, String name, Supplier<List<Integer>> named) {
    return PastTable.of(rights.current(bound.table()), environment)
        .filter(
            past ->
                (!role.equals(rights.role()) && !statementCanReadAll(bound.table()))
                    || !past.wasReadable(rights, named))
        .map(
            past -> columnsOf(bound, past.unchangedRows((scan, _) -> scan, remaining, environment)))
        .orElseGet(() -> bound.scan(name));
  }

  /** Selects the columns that the query sees, and the ids, from all of a table's. */
  private static Plan columnsOf(BoundTable bound, Plan rows) {
    List<Expr> all = PlanBuilder.columns(rows);
    return PlanBuilder.project(
        rows,
        PlanBuilder.concat(
            bound.positions().stream().map(all::get).toList(), List.of(all.getLast())));
  }

  /** See {@link Bindings#enterView}. */
  Supplier<Bindings.Barrier> enterView(Table view, ViewQuery query, TableScan mention) {
    Supplier<List<Integer>> named = namedColumns(BoundTable.whole(view), mention);
    checkCanRead(BoundTable.whole(view), named);
    Optional<PastTable> past = PastTable.of(rights.current(view), environment);
    past.ifPresent(then -> checkCanReadPast(then, named));
    TableAccess inner = ((StatementBindings) query.bindings()).access();
    inner.earlier.noteColumnsRead(view, named);
    ViewReads ofView = inner.reads;
    int before = concealed.size();
    return () -> {
      List<Table> hidden = concealed.subList(before, concealed.size());
      if (!ofView.hasConcealedTable() || readerOf(view).equals(rights.role())) {
        return Bindings.Barrier.NONE;
      }
      if (past.isPresent()
          && ofView.hasChangedRelation()
          && !ViewLineage.readsOneTableRowByRow(query)) {
        throw past.get()
            .denied("Its tables have changed since, so it might show what it hides today.");
      }
      List<Long> placed =
          new ArrayList<>(
              hidden.stream()
                  .filter(table -> Column.tiledAmong(table.columns()) >= 0)
                  .map(Table::oid)
                  .toList());
      // A table that is mentioned twice stays in the list, since only one mention may be shown.
      List<Integer> ids = view.columnIds().ids();
      ViewLineage.tablesWithPlacesShown(
              query,
              at ->
                  at < ids.size()
                      && authority().has(Privilege.SELECT, rights.current(view), ids.get(at)))
          .forEach(placed::remove);
      return placed.isEmpty() ? Bindings.Barrier.ROWS : Bindings.Barrier.ROWS_AND_ORDER;
    };
  }
}
