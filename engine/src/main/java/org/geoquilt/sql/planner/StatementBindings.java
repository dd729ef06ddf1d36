package org.geoquilt.sql.planner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.calcite.rel.core.TableScan;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.SessionZone;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.sql.analyzer.RelationalAlgebra;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.QueryGrammar;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.translator.Bindings;
import org.geoquilt.sql.translator.Placeholders;
import org.geoquilt.sql.translator.RecheckMarks;
import org.geoquilt.sql.translator.ViewQuery;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.Literals;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;

/**
 * The scope of one statement, or of a view, policy or function within it: its parameters, its
 * rights and how it is being planned. {@link RelationBindings} knows its tables, and {@link
 * SessionCalls} and {@link FunctionCalls} its functions.
 */
final class StatementBindings implements Bindings {
  private static final int MAX_VIEW_DEPTH = 16;

  /** Planning recurses through a view from where it is named. */
  private static final int MAX_VIEW_LEVELS = 4 * Tokens.MAX_DEPTH;

  private final NameEnvironment environment;
  private final Parameters parameters;
  private final boolean withRows;
  private final String rowId;
  private final RelationBindings relations;
  private final SessionCalls sessionCalls = new SessionCalls(this);
  private final Map<Integer, Type> usingTypes = new HashMap<>();

  private final Map<CallMeaning.Literal, Expr.Constant> literals = new HashMap<>();

  /**
   * The queries of this statement and of its views. Translation knows operators by their identity,
   * so no two of them may share a cached algebra.
   */
  private Set<Literals> boundQueries = new HashSet<>();

  /** What the names mean in the text of the view that is being planned. */
  private List<ViewSource> sources = List.of();

  private StatementClock clock = new StatementClock();
  private TableAccess access;
  private final FunctionCalls functions = new FunctionCalls(this);
  private Optional<RecheckMarks> recheckMarks = Optional.empty();
  private UnaryOperator<Plan> initPlans = UnaryOperator.identity();
  private int viewDepth;
  private boolean ignoresSearchPath;
  private boolean iterates;
  private boolean storesRows;

  /** The levels of nesting in all the views that lead here. */
  private int viewLevels;

  /** Stored tables get a last column of this name for their row ids. */
  StatementBindings(
      NameEnvironment environment, Parameters parameters, boolean withRows, String rowId) {
    this.environment = environment;
    this.parameters = parameters;
    this.withRows = withRows;
    this.rowId = rowId;
    relations = new RelationBindings(this, rowId);
    // As in PostgreSQL, privileges are checked when a statement runs, and not when it is described.
    access =
        new TableAccess(
            environment, withRows ? environment.rights() : StatementRights.unrestricted());
  }

  NameEnvironment environment() {
    return environment;
  }

  TableAccess access() {
    return access;
  }

  FunctionCalls functions() {
    return functions;
  }

  RelationBindings relations() {
    return relations;
  }

  List<ViewSource> sources() {
    return sources;
  }

  StatementClock clock() {
    return clock;
  }

  boolean ignoresSearchPath() {
    return ignoresSearchPath;
  }

  NameResolver names() {
    return ignoresSearchPath
        ? new NameResolver(environment, SearchPath.PUBLIC)
        : environment.names();
  }

  /** Makes a name mean these rows from now on, and returns them. */
  Plan bind(String name, List<Column> columns, List<Batch> rows) {
    return relations.bind(name, columns, rows);
  }

  /** Whether the query is that of a view or a policy. */
  boolean isStoredText() {
    return viewDepth > 0;
  }

  /**
   * Plans with these bindings; or, if that is refused, with new ones that inline its functions or
   * whose clock stands still.
   */
  PlannedQuery plan(Function<StatementBindings, PlannedQuery> planning) {
    try {
      return planning.apply(this);
    } catch (SqlException refused) {
      boolean inlines = functions.mayExplain(refused);
      if (!inlines && (refused.state() != SqlState.FEATURE_NOT_SUPPORTED || !clock.stop())) {
        throw refused;
      }
      StatementBindings again = new StatementBindings(environment, parameters, withRows, rowId);
      again.clock = clock;
      again.ignoresSearchPath = ignoresSearchPath;
      again.functions.follow(functions, inlines);
      return inlines ? again.plan(planning) : planning.apply(again);
    }
  }

  /** Makes these bindings read a clock that earlier plans of the statement may have stopped. */
  StatementBindings reading(StatementClock shared) {
    clock = shared;
    return this;
  }

  /** Makes these bindings look for names as a restore does. */
  StatementBindings underPublicPath() {
    ignoresSearchPath = true;
    return this;
  }

  Parameters parameters() {
    return parameters;
  }

  void noteIteration() {
    iterates = true;
  }

  @Override
  public boolean leadsToAny(String function, Set<String> called) {
    return functions.leadsToAny(function, called);
  }

  @Override
  public boolean iterates() {
    return iterates;
  }

  /** Plans the query of an UPDATE or a DELETE, and marks what a wait for a lock must know of it. */
  PlannedQuery changing(Supplier<PlannedQuery> planning) {
    return marking(new RecheckMarks(functions::isVolatile, true), planning);
  }

  /** Does the same for a list like that of RETURNING, none of which runs before the wait. */
  PlannedQuery overWrittenRows(Supplier<PlannedQuery> planning) {
    return marking(new RecheckMarks(functions::isVolatile, false), planning);
  }

  private PlannedQuery marking(RecheckMarks marks, Supplier<PlannedQuery> planning) {
    recheckMarks = Optional.of(marks);
    try {
      PlannedQuery query = planning.get();
      return new PlannedQuery(query.plan(), query.columns(), query.origins(), recheckMarks);
    } finally {
      recheckMarks = Optional.empty();
    }
  }

  @Override
  public Optional<RecheckMarks> recheckMarks() {
    return recheckMarks;
  }

  void replaceInitPlans(UnaryOperator<Plan> replacement) {
    initPlans = replacement;
  }

  @Override
  public Plan initPlan(Plan subquery) {
    return initPlans.apply(subquery);
  }

  /** Plans a query whose rows become those of a table. */
  <T> T storing(Supplier<T> planning) {
    storesRows = !access.rights().isRewriting();
    try {
      return planning.get();
    } finally {
      storesRows = false;
    }
  }

  /**
   * In a view, a whole query is either a step of a recursion or that of a refresh. An export keeps
   * the order of loading even where no place is to be hidden.
   */
  @Override
  public boolean mustHideOrderOf(Plan rows) {
    if (storesRows && withRows && environment.exportsRows()) {
      return Scan.allIn(rows).findAny().isPresent();
    }
    return (storesRows || viewDepth > 0 || (sendsRows() && access.rights().conceals()))
        && mayFollowPlaces(rows);
  }

  @Override
  public boolean mayFollowPlaces(Plan rows) {
    return withRows && Scan.allIn(rows).anyMatch(scan -> tiledColumnOf(scan) >= 0);
  }

  @Override
  public boolean sendsRows() {
    return withRows && environment.sendsRows();
  }

  @Override
  public int tiledColumnOf(Scan scan) {
    return tableOf(scan).map(table -> Column.tiledAmong(table.columns())).orElse(-1);
  }

  @Override
  public long largestTable(Plan rows) {
    return Scan.allIn(rows).mapToLong(this::assumedRows).max().orElse(0);
  }

  /** A concealed table counts as large, since a failing condition shows which plan was chosen. */
  private long assumedRows(Scan scan) {
    return scan.name().equals(Scan.CONCEALED)
        ? Long.MAX_VALUE
        : tableOf(scan).map(Table::rows).orElse(0L);
  }

  private Optional<Table> tableOf(Scan scan) {
    return environment.snapshot().table(scan.table()).or(() -> changedTable(scan.table()));
  }

  private Optional<Table> changedTable(long id) {
    return environment.versions().flatMap(versions -> versions.registered(id));
  }

  /** False if the statement is only being described. */
  boolean withRows() {
    return withRows;
  }

  ViewQuery queryOf(Table view) {
    Statement.Query query =
        new Statement.Query(
            ViewText.tokens(view.view().orElseThrow(), environment.snapshot().namespace()));
    Tokens parsed = new Tokens(query.tokens());
    new QueryGrammar(parsed, new NodeFactory()).query();
    if (viewDepth >= MAX_VIEW_DEPTH || viewLevels + parsed.deepest() > MAX_VIEW_LEVELS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "views are nested too deeply, or in a circle");
    }
    StatementBindings inner = nested(view.view().orElseThrow().sources(), access.forView(view));
    inner.viewLevels += parsed.deepest();
    RelationalAlgebra algebra =
        SessionZone.withUtcLiterals(() -> new QueryPlanner(environment, inner).algebra(query));
    List<String> names = algebra.names().stream().map(ColumnNames::shown).toList();
    return new ViewQuery(view.name(), algebra.root(), names, inner, view.columns());
  }

  /** Returns the bindings for the condition of a table's policies, which reads these sources. */
  StatementBindings forPolicyOf(Table table, boolean ofStoredRows, List<ViewSource> read) {
    if (viewDepth > 2 * MAX_VIEW_DEPTH) {
      throw new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "policies are nested too deeply");
    }
    return nested(read, access.forPolicyOf(table, ofStoredRows));
  }

  /** Returns the bindings for the body of a function, which is read as its caller's text is. */
  StatementBindings forFunction() {
    StatementBindings inner =
        new StatementBindings(environment, new Parameters(List.of()), withRows, ColumnNames.ROW_ID);
    inner.boundQueries = boundQueries;
    inner.clock = clock;
    inner.ignoresSearchPath = ignoresSearchPath;
    return inner;
  }

  private StatementBindings nested(List<ViewSource> read, TableAccess reader) {
    StatementBindings inner =
        new StatementBindings(reader.environment(), parameters, withRows, ColumnNames.ROW_ID);
    inner.access = reader;
    inner.boundQueries = boundQueries;
    inner.clock = clock;
    inner.ignoresSearchPath = true;
    inner.sources = read;
    inner.initPlans = initPlans;
    inner.functions.allowOnly(read);
    inner.viewDepth = viewDepth + 1;
    inner.viewLevels = viewLevels;
    return inner;
  }

  @Override
  public List<Column> columns(TableName table) {
    return relations.columns(table);
  }

  @Override
  public boolean isComputed(TableName table) {
    return relations.isComputed(table);
  }

  @Override
  public Optional<ViewQuery> view(TableName table) {
    return relations.view(table);
  }

  @Override
  public Plan permittedRows(TableName table, TableScan mention) {
    return relations.permittedRows(table, mention);
  }

  @Override
  public Supplier<Barrier> enterView(TableName view, TableScan mention) {
    return relations.enterView(view, mention);
  }

  /** Returns false, and changes nothing, if another query of this statement has these literals. */
  boolean bindLiterals(Literals ofQuery, Map<CallMeaning.Literal, Expr.Constant> values) {
    if (!boundQueries.add(ofQuery)) {
      return false;
    }
    literals.putAll(values);
    return true;
  }

  @Override
  public Expr.Constant literal(CallMeaning.Literal literal) {
    return literal.valueAmong(literals);
  }

  @Override
  public Expr parameter(int number, int rank) {
    return functions.argument(number).orElseGet(() -> parameters.get(number, rank));
  }

  @Override
  public void note(Expr expression) {
    parameters.inferFrom(expression);
    environment.noteType(expression.type());
  }

  @Override
  public Optional<Expr> call(String written, List<Expr> arguments) {
    return sessionCalls
        .call(SessionCalls.withoutPublic(written), arguments)
        .or(() -> functions.inlineExpression(written, arguments));
  }

  @Override
  public boolean takeAliasesAsText() {
    return sessionCalls.takeAliasesAsText();
  }

  @Override
  public boolean isIdempotent(Expr.Call call) {
    return environment.isIdempotent(call);
  }

  @Override
  public Map<Integer, Type> usingTypes() {
    return usingTypes;
  }

  @Override
  public Object valueOf(Expr expression, String clause) {
    if (expression instanceof Expr.Constant constant) {
      return constant.value();
    }
    if (!Placeholders.occurIn(expression)) {
      throw SqlException.unsupported("an argument of " + clause + " that is not constant");
    }
    parameters.inferFrom(expression);
    return null;
  }
}
