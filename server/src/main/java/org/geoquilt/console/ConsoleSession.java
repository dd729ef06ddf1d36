package org.geoquilt.console;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Schema;
import org.geoquilt.cluster.gateway.Disclosure;
import org.geoquilt.cluster.gateway.Query;
import org.geoquilt.crs.AddedDefinitions;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.session.ClientErrors;
import org.geoquilt.session.Command;
import org.geoquilt.session.Session;
import org.geoquilt.session.SessionListener;
import org.geoquilt.session.TransactionStatus;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.statement.AddedSystems;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.statement.Statement;

/**
 * The session of one request. What it has not committed when it is closed is undone. One thread
 * drives it; any may cancel it.
 */
final class ConsoleSession implements SessionListener, AutoCloseable {
  private static final Map<String, String> STARTUP =
      Map.of("database", "geoquilt", "application_name", "console");

  /** They are kept to the end of the request, and each row of a result can make one. */
  private static final int MAX_NOTICES = 1024;

  private final Session session;
  private final GatewayServices services;
  private final AccessControl access;
  private final InetSocketAddress peer;
  private final Runnable whenClosed;
  private final Reprojection reprojection = new Reprojection(this::addedSystems);
  private final List<String> notices = new ArrayList<>();
  private volatile Runnable hangUpSoon = () -> {};

  ConsoleSession(
      GatewayServices services, AccessControl access, InetSocketAddress peer, Runnable whenClosed) {
    this.services = services;
    this.access = access;
    this.peer = peer;
    this.session = new Session(services, access, STARTUP, peer, this);
    this.whenClosed = whenClosed;
    session.beginWork();
  }

  List<Command> parse(String sql) {
    session.beginWork();
    return session.parse(sql);
  }

  /**
   * The result is {@link StatementResult.Done}, or {@link StatementResult.Rows} that the caller
   * closes.
   */
  StatementResult execute(Command command) {
    if (command.statement() instanceof Statement.CopyFrom
        || command.statement() instanceof Statement.RestoreRows
        || command.statement() instanceof Statement.CopyTo) {
      throw SqlException.unsupported("COPY in the console");
    }
    session.beginWork();
    return session.execute(command, List.of());
  }

  /**
   * Returns the rows of a script that {@link SubmittedSql#isDownloadable}. The caller closes them.
   */
  StatementResult.Rows query(String sql) {
    List<Command> commands = parse(sql);
    if (!new SubmittedSql(commands).isDownloadable()) {
      throw SqlException.unsupported("downloading anything but a single query and its settings");
    }
    // The file may be loaded again, and its order must not tell places that are hidden there.
    execute(Command.parse("SET geoquilt.keep_row_order = on").getFirst());
    commands.subList(0, commands.size() - 1).forEach(this::execute);
    // A view or a function may move a sequence too.
    execute(Command.parse("SET transaction_read_only = on").getFirst());
    return (StatementResult.Rows) execute(commands.getLast());
  }

  private boolean isOneQuery(String sql) {
    List<Command> commands = parse(sql);
    return commands.size() == 1 && commands.getFirst().statement() instanceof Statement.Query;
  }

  /** All the rows of one statement that the console itself has written. */
  List<Object[]> read(String sql) {
    return read(parse(sql).getFirst());
  }

  /**
   * Returns the added reference systems. This session may have a result open, so another reads
   * them.
   */
  AddedDefinitions addedSystems() {
    if (services
        .catalog()
        .latest()
        .namespace()
        .relation(Schema.PUBLIC.oid(), AddedSystems.TABLE.name())
        .isEmpty()) {
      return AddedDefinitions.NONE;
    }
    AccessControl same =
        new AccessControl(
            services.catalog(), services.catalog().users().known().named(access.name()));
    try (ConsoleSession aside = new ConsoleSession(services, same, peer, () -> {})) {
      List<?> pairs = (List<?>) aside.read("SELECT " + AddedDefinitions.CALL).getFirst()[0];
      return new AddedDefinitions(pairs.stream().map(String.class::cast).toList());
    } catch (SqlException failure) {
      if (!failure.blamesStatement()) {
        throw failure;
      }
      return AddedDefinitions.NONE;
    }
  }

  Reprojection reprojection() {
    return reprojection;
  }

  List<Object[]> read(Command command) {
    List<Object[]> all = new ArrayList<>();
    StatementResult.Rows rows = (StatementResult.Rows) execute(command);
    try (BatchSource _ = rows.source()) {
      for (Batch batch = next(rows); batch != null; batch = next(rows)) {
        List<Vector> columns = batch.flat().columns();
        IntStream.range(0, batch.size())
            .forEach(row -> all.add(columns.stream().map(column -> column.get(row)).toArray()));
      }
    }
    return all;
  }

  /** The lines of EXPLAIN for one query, and none for any other text. Nothing is run. */
  List<String> plan(String sql) {
    if (!isOneQuery(sql)) {
      return List.of();
    }
    Command query = parse(sql).getFirst();
    var explain = new Statement.Explain((Statement.Query) query.statement(), false, false);
    return read(new Command(explain, "EXPLAIN " + query.text())).stream()
        .map(row -> (String) row[0])
        .toList();
  }

  /** The next batch, or null after the last. */
  Batch next(StatementResult.Rows rows) {
    session.checkpoint();
    return withSettings(rows.source()::next);
  }

  /** Computes or prints values in the session's time zone and date style. */
  <T> T withSettings(Supplier<T> work) {
    return session.interruptibly(work);
  }

  /** Tells the listener of each query that this session starts. Returns the listener's removal. */
  Runnable listen(Consumer<Query> listener) {
    return services.driver().listen(session.pid(), listener);
  }

  /** Whether the last statement reads a table that its role cannot read in full. */
  boolean statementConceals() {
    return access.privileges().conceals();
  }

  /** Returns what the role that is about to run the command may see, unless that conceals data. */
  Disclosure disclosureFor(Command command) {
    session.authorize(command);
    return Disclosure.of(access.authority(), false, services.catalog()::latest);
  }

  /** Aborts the transaction, and returns the error as its user may see it. */
  SqlException fail(Throwable failure) {
    return session.fail(ClientErrors.explain(failure, services.activity()));
  }

  boolean inBlock() {
    return session.status() != TransactionStatus.IDLE;
  }

  /** Commits, and returns all that the statements remarked. */
  List<String> finish() {
    if (inBlock()) {
      notices.add("the transaction was rolled back, since COMMIT must be in the same run as BEGIN");
    }
    session.endImplicitTransaction();
    return List.copyOf(notices);
  }

  /** Before the user's own SQL. The page's polls and map tiles do not count as connections. */
  ConsoleSession admitted(ConsoleRequest request) {
    hangUpSoon = request.severable()::severSoon;
    session.admit();
    return this;
  }

  @Override
  public void terminated() {
    hangUpSoon.run();
  }

  void cancel() {
    session.cancel();
  }

  @Override
  public void notice(Notice notice) {
    if (notices.size() < MAX_NOTICES) {
      notices.add(notice.message());
    }
  }

  @Override
  public void deallocate(String name) {
    // The console prepares no statements.
  }

  @Override
  public void transactionEnded() {
    // Each result is closed before the next statement runs.
  }

  @Override
  public void close() {
    try (session) {
      whenClosed.run();
      session.endWork();
    }
  }
}
