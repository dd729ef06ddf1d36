package org.geoquilt.cluster.simulation;

import com.google.common.collect.Iterables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.committer.SimulatedCommitters;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.cluster.write.load.LoadPreparation;
import org.geoquilt.cluster.write.load.SimulatedTransport;
import org.geoquilt.cluster.write.search.LoadQueries;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.label.LoadRequest;
import org.geoquilt.plan.Aggregate;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.sampling.Sample;
import org.locationtech.jts.geom.Point;

/** A gateway and its client, who queries the one table, appends to it, deletes and replaces. */
final class Client implements LoadPreparation {
  private static final List<Column> COLUMNS =
      List.of(new Column("value", Type.BIGINT), new Column("place", Type.GEOMETRY));
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.GEOMETRY);
  private static final String TABLE = "rows";

  /** This kind of load only appends, and is small. */
  private static final int ONLY_APPENDS = -1;

  private static final int ATTEMPTS = 3;
  private static final long LONGEST_TRANSACTION = 12_000;

  private final World world;
  private final Referee referee;
  private final Link link;
  private final Catalog catalog;
  private final SimulatedCommitters committers;

  /** The referee's number for the attempt at hand, or 0 before it has begun to write. */
  private long load;

  private boolean readsOwnWrites;
  private Runnable inCommit = () -> {};

  Client(World world, SimulatedCommitters committers) {
    this.committers = committers;
    this.world = world;
    referee = world.referee();
    link = world.connect();
    catalog = new Catalog(link);
  }

  /** The first snapshot of a run. */
  static Snapshot withTable(Snapshot snapshot) {
    return snapshot.withTable(new Table(0, TABLE, COLUMNS, List.of()));
  }

  /** Writes a few values, and retries under the same label. Says whether it was acknowledged. */
  boolean write() {
    return write(drawValues(world.random()));
  }

  static Set<Long> drawValues(RandomGenerator random) {
    return new TreeSet<>(random.longs(random.nextInt(1, 5)).boxed().toList());
  }

  /** The same for these values, which are also the label. */
  boolean write(Set<Long> values) {
    return retry(labelOf(values), snapshot -> attempt(snapshot, values, world.random().nextInt(6)));
  }

  /** Writes a few values, and never replaces the table. */
  void add(boolean deletesSome) {
    Set<Long> values = drawValues(world.random());
    retry(labelOf(values), snapshot -> attempt(snapshot, values, deletesSome ? 4 : 0));
  }

  /** Only adds these values. Says whether that was acknowledged. */
  boolean add(Set<Long> values) {
    return retry(labelOf(values), snapshot -> attempt(snapshot, values, ONLY_APPENDS));
  }

  /** Adds these values as a large load, which runs something in each attempt to commit. */
  void addSlowly(Set<Long> values, Runnable deciding) {
    readOwnWrites();
    inCommit = deciding;
    add(values);
  }

  /** Deletes the row with this value, as a small load. */
  void deleteOne(long value) {
    delete("delete " + value, row -> row.value() == value, _ -> {}, () -> {});
  }

  /** Deletes rows as a large load, each of whose searches for conflicts takes so long. */
  void deleteEvenRowsSlowly(long millis) {
    delete(
        "delete even rows",
        row -> row.value() % 2 == 0,
        writes -> {
          writes.snapshot();
          world.time().sleep(1000);
        },
        () -> {
          referee.count("slow searches");
          world.time().sleep(millis);
        });
  }

  private void delete(
      String label, Predicate<SimulatedRow> which, Consumer<Load> before, Runnable searching) {
    retry(
        label,
        snapshot -> {
          List<SimulatedRow> deleted = read(snapshot).stream().filter(which).toList();
          Set<Long> values = deleted.stream().map(SimulatedRow::value).collect(Collectors.toSet());
          try (Load writes = SimulatedTransport.begin(world, catalog, snapshot, this, committers)) {
            load =
                referee.attempted(new Referee.Intent(label, snapshot.version(), Set.of(), values));
            writes.delete(
                snapshot.table(TABLE).orElseThrow().id(),
                batch(deleted.stream().map(row -> placed(row.id(), row.value()))));
            before.accept(writes);
            LoadQueries queries =
                (plan, head, _, answer) -> {
                  count(plan, head, deleted, answer);
                  searching.run();
                };
            referee.acknowledged(label, load, writes.commit(request(label), queries));
          }
        });
  }

  /** From now on, it sends each row to the workers as a part of its own. */
  void readOwnWrites() {
    readsOwnWrites = true;
  }

  /** Empties the table, in a transaction that may stay open while others append. */
  void truncate() {
    truncate(
        () -> world.time().sleep(world.random().nextLong(world.random().nextBoolean() ? 1 : 4000)));
  }

  /** Does the same, and runs something while the transaction is open. */
  void truncate(Runnable meanwhile) {
    String label = labelOf(drawValues(world.random()));
    retry(
        label,
        snapshot -> {
          Set<Long> removed =
              read(snapshot).stream().map(SimulatedRow::value).collect(Collectors.toSet());
          try (Load writes = SimulatedTransport.begin(world, catalog, snapshot, this, committers)) {
            writes.truncate(snapshot.table(TABLE).orElseThrow().id());
            load =
                referee.attempted(new Referee.Intent(label, snapshot.version(), Set.of(), removed));
            meanwhile.run();
            referee.acknowledged(label, load, writes.commit(request(label), LoadQueries.NONE));
            referee.count("truncations without a load");
          }
        });
  }

  private LoadRequest request(String label) {
    return new LoadRequest(label, true, null, Long.toString(load), List.of(), 0, List.of());
  }

  private boolean retry(String label, Consumer<Snapshot> transaction) {
    RandomGenerator random = world.random();
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      load = 0;
      try (SnapshotPin pin = catalog.pin()) {
        transaction.accept(pin.snapshot());
        return true;
      } catch (SqlException e) {
        if (e.state() == SqlState.LOAD_ALREADY_COMMITTED) {
          referee.alreadyCommitted(label, load);
          return true;
        }
        referee.failed(load, e);
        world.time().sleep(random.nextLong(500));
      } finally {
        maintain();
      }
    }
    return false;
  }

  /** Half of a feed's loads are each the first of a producer. */
  private String labelOf(Set<Long> values) {
    return committers.sharesEpochs() && values.size() % 2 == 0
        ? "producer:" + values + ":1"
        : values.toString();
  }

  /** A kind below 3 only appends, 3 replaces all rows, and a greater one deletes some. */
  private void attempt(Snapshot snapshot, Set<Long> values, int kind) {
    String label = labelOf(values);

    List<SimulatedRow> removed = kind < 3 ? List.of() : read(snapshot);
    long table = snapshot.table(TABLE).orElseThrow().id();
    try (Load writes = SimulatedTransport.begin(world, catalog, snapshot, this, committers)) {
      writes.checkInCommit((_, _) -> inCommit.run());
      boolean inParallel =
          kind != ONLY_APPENDS && world.random().nextInt(committers.sharesEpochs() ? 6 : 2) == 0;
      if (kind == 3) {
        writes.truncate(table);
      } else {
        removed = removed.stream().filter(row -> row.value() % 2 == 0).toList();
      }
      List<SimulatedRow> deleted = kind == 3 ? List.of() : removed;
      Referee.Intent intent =
          new Referee.Intent(
              label,
              snapshot.version(),
              values,
              removed.stream().map(SimulatedRow::value).collect(Collectors.toSet()));
      load = referee.attempted(intent);
      if (inParallel) {
        new SimulatedStatement(world, writes, table).run(values, Client::keyOf, deleted);
      } else {
        writes.delete(table, batch(deleted.stream().map(row -> placed(row.id(), row.value()))));
        append(writes, table, values);
      }
      if (!deleted.isEmpty() && world.isStormy() && world.random().nextInt(8) == 0) {
        // It stays open until the log may have been trimmed of others' deletions.
        world.time().sleep(world.random().nextLong(LONGEST_TRANSACTION));
      }

      referee.acknowledged(
          label,
          load,
          writes.commit(
              request(label), (plan, head, _, answer) -> count(plan, head, deleted, answer)));
    }
  }

  private void append(Load writes, long table, Set<Long> values) {
    for (List<Long> some : Iterables.partition(values, readsOwnWrites ? 1 : values.size())) {
      writes.append(table, batch(some.stream().map(value -> placed(value, value))));
      if (readsOwnWrites) {
        writes.snapshot();
        world.time().sleep(world.random().nextLong(500));
      }
    }
  }

  /**
   * The table has no key, so a commit only counts rows to find conflicts: all, or those it deletes.
   */
  private void count(
      Plan plan, Snapshot snapshot, List<SimulatedRow> deleted, Consumer<Batch> answer) {
    referee.count("searches for conflicts");
    boolean all = ((Aggregate) plan).input() instanceof Scan;
    long rows = scan(snapshot).stream().filter(row -> all || deleted.contains(row)).count();
    answer.accept(new Batch(1, List.of(Vector.of(Type.BIGINT, rows))));
  }

  private static Batch batch(Stream<Object[]> rows) {
    return Batch.ofRows(TYPES, rows.toList());
  }

  static long keyOf(long value, long rowId) {
    return Presence.of((Point) placed(rowId, value)[1], rowId).homeKey();
  }

  /** The value decides the place, in one of the sixteen cells of the second level. */
  private static Object[] placed(long first, long value) {
    double[] ordinates = {-300, -1, 1, 300};
    Point place =
        Geometries.point(ordinates[(int) (value >> 1 & 3)], ordinates[(int) (value >> 3 & 3)], 0);
    return new Object[] {first, place};
  }

  @Override
  public void prepare(long lease, double weight, Supplier<Sample> rows) {}

  @Override
  public void awaitMerging(List<Part> added, Snapshot base, Duration loadTook) {}

  @Override
  public void yieldToCutover() {
    world.time().sleep(world.latency() + world.random().nextLong(200));
  }

  /** Reads the table at a new snapshot. Says whether there was an answer. */
  boolean query() {
    long acknowledged = referee.acknowledged();
    long session = link.session();
    try (SnapshotPin pin = catalog.pin()) {
      Referee.require(pin.snapshot().version() >= acknowledged, "a query missed an earlier load");
      world.time().sleep(world.random().nextLong(1500));
      if (link.session() == session) {
        referee.checkRetained(pin.snapshot());
      }
      read(pin.snapshot());
      referee.count("queries answered");
      return true;
    } catch (SqlException e) {
      referee.count("queries failed with " + e.state().code());
      return false;
    } finally {
      maintain();
    }
  }

  private List<SimulatedRow> read(Snapshot snapshot) {
    List<SimulatedRow> rows = scan(snapshot);
    referee.checkAnswer(snapshot, rows);
    rows.sort(Comparator.comparingLong(SimulatedRow::id));
    return rows;
  }

  /** Believes any worker for the keys that it says it holds, replica or not. */
  private List<SimulatedRow> scan(Snapshot snapshot) {
    List<SimulatedWorker> workers = new ArrayList<>(world.workers());
    Collections.shuffle(workers, world.random());
    List<SimulatedRow> rows = new ArrayList<>();
    KeyRanges unread = KeyRanges.ALL;
    for (SimulatedWorker worker : workers) {
      world.time().sleep(world.latency());
      ChangeLog log = snapshot.table(TABLE).orElseThrow().log();
      ChangeLog sent = log.abridgedAfter(log.version() - world.random().nextInt(3));
      unread = unread.minus(worker.read(sent, snapshot.version(), unread, rows));
    }
    if (!unread.isEmpty()) {
      throw new SqlException(SqlState.UNAVAILABLE, "no replica has " + unread);
    }
    return rows;
  }

  void maintain() {
    try {
      catalog.maintain();
      committers.maintain();
    } catch (SqlException _) {
      // A node tries again every second.
    }
  }
}
