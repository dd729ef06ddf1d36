package org.geoquilt.client.load;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.geoquilt.client.Connections;
import org.geoquilt.client.ParallelClients;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/**
 * Staging and publishing: one machine's part in an atomic load from many writers. Each machine
 * reserves room for its own rows. When all have, their writers fill the {@link StagingTables}
 * tables, and the first machine publishes those. The machines meet only in the {@link LoadLabels}.
 * Every step is a load under a label of its own, so a machine that starts again does just what is
 * left.
 */
public final class BulkLoad {
  private static final Duration GLANCE = Duration.ofMillis(500);

  /** How long a machine waits for another that shows no sign of life. */
  private static final Duration PATIENCE = Duration.ofMinutes(15);

  /** Who takes part: this is the {@code machine}-th, from 1, of all that use the label. */
  public record WriterGroup(String label, int machine, int machines) {
    public WriterGroup {
      FileLoad.requireLabel(label);
      if (machine < 1 || machine > machines) {
        throw new IllegalArgumentException("--machine must be from 1 to --machines");
      }
    }
  }

  /** A user who may not connect or write just now. It says nothing of earlier requests. */
  private static final String TURNED_AWAY = "53300|28...|42501";

  private final WriterGroup group;
  private final RowSource source;
  private final List<RowSource.Share> shares;
  private final StagingTables staging;
  private final SchemaEvolution.Alteration alteration;
  private final GatewayFailover gateways;
  private final LoadProgress progress;

  /** Whether all of this machine's shares may be stored, where another machine may find them. */
  private boolean mayBeStored;

  /** Whether the rows may become visible, or be so, whatever this machine does from now on. */
  private boolean mayBePublished;

  /** The source's tables must exist, unless it {@link RowSource#createsTables creates them}. */
  public BulkLoad(
      WriterGroup group, RowSource source, Connections connections, LoadProgress progress) {
    this.group = group;
    this.source = source;
    this.progress = progress;
    shares = source.shares();
    alteration =
        source instanceof FileRowSource files
            ? files.alteration()
            : SchemaEvolution.Alteration.NONE;
    staging =
        new StagingTables(
            group.label, shares.stream().map(RowSource.Share::table).distinct().toList());
    gateways = new GatewayFailover(connections, progress);
  }

  /**
   * Returns when the rows of all the machines are visible, or it cannot be told whether they are.
   */
  public FileLoad.Outcome run() throws IOException, SQLException, InterruptedException {
    try {
      LoadLabels before = ledger();
      mayBeStored = group.machines > 1 && before.isReady(group.machine);
      mayBePublished = before.published().isPresent();
      if (before.published().isPresent()) {
        ownPublication().checkUserAndTables(staging.targets());
        return new FileLoad.Repeated();
      }
      long rows = load(before);
      ownPublication();
      return new FileLoad.Loaded(rows, 0, List.of());
    } catch (SQLException e) {
      Optional<SQLException> doubt = GatewayFailover.passingCause(e);
      if (doubt.isEmpty() && !leavesOpen(Objects.toString(e.getSQLState(), ""))) {
        throw e;
      }
      return new FileLoad.InDoubt(doubt.orElse(e).getMessage());
    }
  }

  /** Whether the rows may be loaded in spite of a failure that no other attempt would mend. */
  private boolean leavesOpen(String state) {
    return mayBePublished || (mayBeStored && state.matches(TURNED_AWAY));
  }

  /**
   * Returns the load that has the label. It throws unless that has all of this machine's shares.
   */
  private CommittedLoad ownPublication() throws IOException, SQLException, InterruptedException {
    CommittedLoad published =
        gateways
            .attempt(0, connection -> CommittedLoad.find(connection, group.label))
            .orElseThrow(() -> new SQLException("the label was forgotten just now"));
    LoadLabels labels = ledger();
    published.checkDigest(
        labels.stagings().stream()
            .filter(id -> slots(id, labels).stream().allMatch(labels::has))
            .map(BulkLoad::digestOfPublication)
            .filter(digest -> digest.equals(published.digest()))
            .findAny()
            .orElse(null));
    return published;
  }

  private static String digestOfPublication(long staging) {
    return "shares for " + staging;
  }

  /**
   * Those of the tables in which rows of a load wait, given the labels of committed loads. A name
   * must be the very digest of such a load's label and another table, so no user's is mistaken.
   */
  public static Set<String> stagingTablesAmong(List<String> tables, List<String> labels) {
    Set<String> staging = new HashSet<>();
    for (String label : LoadLabels.ofLoadsWithShares(labels)) {
      tables.stream().map(new StagingTables(label, tables)::of).forEach(staging::add);
    }
    staging.retainAll(Set.copyOf(tables));
    return staging;
  }

  /**
   * Returns those of the labels that record the steps of unfinished loads. They are true only
   * beside those loads' staging tables.
   */
  public static Set<String> unfinishedStepsAmong(List<String> labels) {
    return LoadLabels.ofUnpublishedSteps(labels);
  }

  /** Returns the label of the bulk load, if this label records one of its steps. */
  public static Optional<String> loadOfStep(String label) {
    return LoadLabels.loadOfStep(label);
  }

  /** The statement that throws away what a load that failed has stored. */
  public String givingUp() {
    return staging.dropping();
  }

  private long load(LoadLabels before) throws IOException, SQLException, InterruptedException {
    long stored;
    try (TileReservation reservation =
        new TileReservation(gateways, before.presentLabel(group.machine))) {
      long rows = reserve(reservation, before);
      await("to be ready", (now, machine) -> machine == group.machine || now.isReady(machine));
      long id = gateways.attempt(0, this::createStaging);
      mayBeStored = group.machines > 1;
      write(id, rows);
      mayBePublished = group.machines > 1;
      LoadLabels written = await("to write", (now, machine) -> now.hasAllShares(machine, id));
      stored = written.storedRows(id);
      if (group.machine == 1) {
        // Its label still shows, but the parts may now merge.
        reservation.begin();
        publish(written, id);
      }
    }
    long published = await("to publish", (_, machine) -> machine != 1).published().orElseThrow();
    gateways.attempt(0, this::dropStaging);
    // A change of type counts the rows that it rewrites, too.
    return alteration.isEmpty() ? published : stored;
  }

  /** Returns how many rows this machine has yet to send, or 0 if that is not known. */
  private long reserve(TileReservation reservation, LoadLabels before)
      throws IOException, SQLException, InterruptedException {
    int workers = reservation.begin();
    RowSource.Forecast forecast = new RowSource.Forecast(List.of(), 0);
    // While other machines hold reservations, the rows that they have stored would count twice.
    if (group.machines == 1 || !before.isReady(group.machine)) {
      progress.begin("sampling");
      List<LoadLabels.Slot> unsent = unsent(gateways.attempt(0, staging::id));
      forecast = source.forecast(unsent.stream().map(this::share).toList(), workers, progress::add);
    }
    progress.begin("placing tiles");
    reservation.place(gateways.attempt(0, this::creation), forecast.sampleRows());
    if (!source.createsTables()) {
      // Publishing no rows shows, before any are sent, that the targets can take them.
      StagingTables trial = new StagingTables(before.readyLabel(group.machine), staging.targets());
      gateways.attempt(0, connection -> tryOut(trial, connection));
    }
    return forecast.rows();
  }

  private List<String> creation(Connection connection) throws SQLException {
    return source.createsTables() ? staging.creatingTargets(connection) : List.of();
  }

  private static Void tryOut(StagingTables trial, Connection connection) throws SQLException {
    trial.create(connection);
    try {
      trial.publish(connection, List.of(), "");
    } finally {
      trial.drop(connection);
    }
    return null;
  }

  private long createStaging(Connection connection) throws SQLException {
    staging.create(connection);
    if (!source.createsTables() && alteration.isEmpty()) {
      staging.requireColumnsOfTargets(connection);
    }
    return staging.id(connection);
  }

  /** A machine that started again just as the rows were published has made them anew. */
  private Void dropStaging(Connection connection) throws SQLException {
    if (staging.id(connection) != 0) {
      staging.drop(connection);
    }
    return null;
  }

  private List<LoadLabels.Slot> unsent(long id)
      throws IOException, SQLException, InterruptedException {
    LoadLabels labels = ledger();
    List<LoadLabels.Slot> slots = slots(id, labels);
    labels.requireAgreement(id, slots);
    return slots.stream()
        .filter(slot -> labels.published().isEmpty() && !labels.has(slot))
        .toList();
  }

  private List<LoadLabels.Slot> slots(long id, LoadLabels labels) {
    return IntStream.range(0, shares.size())
        .mapToObj(
            number ->
                Optional.of(shares.get(number).wholeContent())
                    .map(content -> slot(number, id, content))
                    .filter(labels::has)
                    .orElseGet(() -> slot(number, id, shares.get(number).content())))
        .toList();
  }

  private LoadLabels.Slot slot(int number, long id, String content) {
    String digest = StagingTables.digest(shares.get(number).table() + "\0" + content);
    return new LoadLabels.Slot(
        group.machine, group.machines, number + 1, shares.size(), digest, id);
  }

  private RowSource.Share share(LoadLabels.Slot slot) {
    return shares.get(slot.number() - 1);
  }

  private void write(long id, long rows) throws IOException, SQLException, InterruptedException {
    List<LoadLabels.Slot> unsent = unsent(id);
    progress.begin("writing", rows, unsent.size());
    ParallelClients.run(
        unsent.size(),
        number -> {
          LoadLabels.Slot slot = unsent.get(number);
          gateways.attempt(group.machine + number, connection -> send(slot, connection));
          progress.shareStored();
        });
  }

  private Void send(LoadLabels.Slot slot, Connection connection) throws IOException, SQLException {
    if (LoadLabels.read(connection, group.label, group.machines).has(slot)) {
      return null;
    }
    new Statements(connection).beginLoad(slot.label(group.label), "");
    RowSource.Share share = share(slot);
    AtomicLong unconfirmed = new AtomicLong();
    try {
      share
          .rows()
          .copy(
              connection,
              staging.of(share.table()),
              rows -> {
                unconfirmed.addAndGet(rows);
                progress.add(rows);
              });
      connection.commit();
      unconfirmed.set(0);
    } catch (IOException | SQLException | RuntimeException failure) {
      // An earlier attempt may have committed just now. The label itself holds the share's digest.
      if (!CommittedLoad.isCauseOf(failure)) {
        throw failure;
      }
    } finally {
      progress.add(-unconfirmed.get());
    }
    return null;
  }

  /** The count also finds a share that was sent again after its label had been forgotten. */
  private void publish(LoadLabels labels, long id)
      throws IOException, SQLException, InterruptedException {
    progress.begin("merging and publishing");
    labels.requireAgreement(id, List.of());
    gateways.attempt(
        0,
        connection -> {
          try {
            if (!isPublished(connection)) {
              requireRows(labels.storedRows(id), staging.rows(connection));
              if (alteration.isEmpty()) {
                handOver(connection, id);
              } else {
                alterAndHandOver(connection, id);
              }
            }
          } catch (SQLException e) {
            // An earlier request has arrived late, and taken the staging tables.
            if (!SqlState.UNDEFINED_TABLE.code().equals(e.getSQLState())
                || !isPublished(connection)) {
              throw e;
            }
          }
          return null;
        });
  }

  private void handOver(Connection connection, long id) throws SQLException {
    List<String> creation = creation(connection);
    if (creation.isEmpty()) {
      staging.requireColumnsOfTargets(connection);
    }
    mayBePublished = true;
    try {
      staging.publish(connection, creation, digestOfPublication(id));
    } catch (SQLException e) {
      // Another load may have created the table just now.
      if (!SqlState.DUPLICATE_TABLE.code().equals(e.getSQLState())
          || creation.equals(creation(connection))) {
        throw e;
      }
      handOver(connection, id);
    }
  }

  private void alterAndHandOver(Connection connection, long id) throws SQLException {
    try {
      staging.alterAndCopy(connection, alteration, digestOfPublication(id));
      mayBePublished = true;
      connection.commit();
    } catch (SQLException e) {
      if (GatewayFailover.passingCause(e).isPresent()) {
        throw e;
      }
      connection.rollback();
      // An earlier attempt may have committed just now.
      if (!isPublished(connection)) {
        throw e;
      }
    }
  }

  private boolean isPublished(Connection connection) throws SQLException {
    return LoadLabels.read(connection, group.label, group.machines).published().isPresent();
  }

  private static void requireRows(long sent, long staged) {
    if (sent != staged) {
      throw new SqlException(
          SqlState.DATA_CORRUPTED,
          "the writers sent %d rows, but %d are waiting to be published".formatted(sent, staged));
    }
  }

  /** Waits until every machine has done something, or all is published. */
  private LoadLabels await(String what, BiPredicate<LoadLabels, Integer> done)
      throws IOException, SQLException, InterruptedException {
    for (long lastSign = System.nanoTime(); ; Thread.sleep(GLANCE)) {
      LoadLabels labels = ledger();
      List<Integer> late =
          IntStream.rangeClosed(1, group.machines)
              .boxed()
              .filter(machine -> !done.test(labels, machine))
              .toList();
      if (late.isEmpty() || labels.published().isPresent()) {
        return labels;
      }
      List<Integer> silent = late.stream().filter(each -> !labels.isAtWork(each)).toList();
      String absent = silent.isEmpty() ? "" : "; no sign of " + silent;
      progress.begin("waiting for machines " + late + " " + what + absent);
      if (silent.isEmpty()) {
        lastSign = System.nanoTime();
      } else if (System.nanoTime() - lastSign > PATIENCE.toNanos()) {
        throw new SQLException(
            "no sign of machines " + silent + " for " + PATIENCE.toMinutes() + " minutes",
            SqlState.TRANSACTION_RESOLUTION_UNKNOWN.code());
      }
    }
  }

  private LoadLabels ledger() throws IOException, SQLException, InterruptedException {
    return gateways.attempt(
        0, connection -> LoadLabels.read(connection, group.label, group.machines));
  }
}
