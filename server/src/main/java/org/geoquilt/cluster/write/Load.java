package org.geoquilt.cluster.write;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogChange;
import org.geoquilt.metadata.Lease;
import org.geoquilt.metadata.LoadRecord;
import org.geoquilt.metadata.LoadRequest;
import org.geoquilt.metadata.LoadSignature;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.store.PartRef;
import org.geoquilt.tiling.sampling.Sample;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One atomic write to any number of tables, under snapshot isolation. Rows are spooled at the
 * gateway, and go to the workers when the load commits or reads them. For one thread at a time;
 * after any error it can only be closed.
 */
public final class Load implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Load.class);

  /** Each round sends only what a new layout or a restart left lacking, so they get shorter. */
  private static final int MAX_COMMIT_ROUNDS = 20;

  /** A search is repeated when another load commits first, which one of several writers does. */
  private static final int MAX_KEY_SEARCHES = 100;

  /** How a load ended well; {@code repeated} if its label had been committed before. */
  public record Outcome(long version, long rows, boolean repeated) {}

  /** Looks for duplicate keys in a table of a snapshot, and throws if it finds one. */
  public interface KeySearch {
    void run(Table table, Snapshot snapshot);
  }

  /** Another load may have written the same keys since they were searched. */
  private static final class KeysUnsearched extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** The quorum was lost between delivery and commit. */
  private static final class Overtaken extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Catalog catalog;
  private final Snapshot base;
  private final LoadPreparation preparation;
  private final Transport transport;
  private final QuorumWriter writer;
  private final PartSorters spools;
  private final Map<Long, TableEdit> edits = new TreeMap<>();

  /** The tables that are kept from compaction, each with the snapshot from which on. */
  private final Map<Long, Snapshot> frozen = new TreeMap<>();

  private final UniqueKeyCheck keys = new UniqueKeyCheck();

  /** Opened before any part takes its id, which keeps clean-up away from them. */
  private final Lease lease;

  private final long began = System.nanoTime();
  private Sample expected = Sample.NONE;
  private boolean mayBeVisible;
  private boolean closed;

  Load(
      Catalog catalog,
      Snapshot base,
      String label,
      LoadPreparation preparation,
      Transport transport,
      SortSpace room) {
    this.catalog = catalog;
    this.base = base;
    this.preparation = preparation;
    this.transport = transport;
    writer = new QuorumWriter(catalog, transport);
    lease = catalog.openLoad(label);
    spools =
        new PartSorters(catalog, lease.id(), room, (table, part) -> put(edit(table).adding(part)));
  }

  /** The tables as this load has left them so far, though some of its rows may be lacking. */
  public List<Table> tables() {
    return TableEdit.applyAll(edits.values(), base).tables();
  }

  /** Sends the rows written so far to the workers, and returns a snapshot that includes them. */
  public Snapshot snapshot() {
    List<QuorumWriter.StagedPart> cargo = seal();
    boolean onlyAtNewReplicas = deliver(cargo) && !deliverToOldReplicas(cargo);
    Snapshot own = TableEdit.applyAll(edits.values(), base);
    return onlyAtNewReplicas ? own.withLayout(catalog.layout()) : own;
  }

  /** Fails with 42P07 if the name is taken, now or at the commit. */
  public Table create(String name, List<Column> columns) {
    return create(name, columns, List.of());
  }

  public Table create(String name, List<Column> columns, List<TableRule> rules) {
    Table table = new Table(catalog.newId(), name, columns, List.of()).withRules(rules);
    TableEdit creation = new TableEdit(table, TableEdit.Kind.CREATE, List.of());
    TableEdit.applyAll(List.of(creation), TableEdit.applyAll(edits.values(), base));
    put(creation);
    return creation.table();
  }

  /** Gives a table another name, other rules or other names for its columns. Its rows stay. */
  public void redefine(Table table) {
    put(edit(table.id()).redefined(table));
    TableEdit.applyAll(edits.values(), base);
  }

  public void drop(long table) {
    remove(table, TableEdit.Kind.DROP);
  }

  /** As {@link #drop}, but the commit fails with 40001 if another load has written to it. */
  public void dropCopied(long table) {
    remove(table, TableEdit.Kind.REPLACE);
  }

  private void remove(long table, TableEdit.Kind how) {
    spools.abandon(table);
    TableEdit edit = edit(table);
    if (edit.kind() == TableEdit.Kind.CREATE) {
      edits.remove(table);
    } else {
      put(new TableEdit(edit.table(), how, List.of()));
    }
  }

  /**
   * Deletes every row that this load sees. It conflicts as {@link #delete} does. Rows that others
   * append are spared, so from now on no compaction may mix them with those that are to go.
   *
   * @return false if a conflict is certain already, which a newer snapshot would avoid
   */
  public boolean truncate(long table) {
    spools.abandon(table);
    TableEdit before = edit(table);
    TableEdit edit = before.truncated();
    put(edit);
    if (before.kind() != TableEdit.Kind.KEEP) {
      return true;
    }
    Optional<TableEdit> following = freeze(table).flatMap(edit::following);
    following.ifPresent(this::put);
    return following.isPresent();
  }

  /**
   * Whether the table's rows may share a part with newer ones, so that a truncation would fail
   * where deleting them one by one would not. The answer stays true.
   */
  public boolean isMixedWithNewerRows(long table) {
    TableEdit edit = edit(table);
    return edit.kind() == TableEdit.Kind.KEEP && freeze(table).filter(edit::isMixedIn).isPresent();
  }

  private Optional<Table> freeze(long table) {
    if (!frozen.containsKey(table)) {
      frozen.put(
          table, catalog.freeze(lease, Set.copyOf(Sets.union(frozen.keySet(), Set.of(table)))));
    }
    return frozen.get(table).table(table);
  }

  /** Adds valid rows, with all the table's columns. */
  public void append(long table, Batch rows) {
    spools.add(
        new PartSorters.Target(table, false),
        SegmentSchema.of(edit(table).table().columns()),
        rows);
  }

  /**
   * Deletes rows, each given once: its id and then, if the table has one, its tiled geometry. The
   * commit fails with 40001 if another load has deleted from the table since this one's snapshot.
   */
  public void delete(long table, Batch rows) {
    spools.add(new PartSorters.Target(table, true), SegmentSchema.TOMBSTONES, rows);
  }

  /** Says that a key of the table gets values that did not come from its counter. */
  public void noteChosenKeys(long table) {
    keys.noteChosenValues(table);
  }

  /** Takes the rows that were added since the last call for a sample of so many times as many. */
  public void expect(double factor) {
    expected = Sample.merge(List.of(expected, spools.takeSample().times(factor)));
  }

  /** All that {@link #expect} was told of. */
  public Sample expected() {
    return expected;
  }

  /** That of its lease. */
  public long id() {
    return lease.id();
  }

  private TableEdit edit(long table) {
    TableEdit edit = edits.get(table);
    return edit != null
        ? edit
        : new TableEdit(base.table(table).orElseThrow(), TableEdit.Kind.KEEP, List.of());
  }

  private void put(TableEdit edit) {
    edits.put(edit.table().id(), edit);
  }

  /**
   * Makes it all visible at once. The label may be null.
   *
   * @throws SqlException 08007 if the outcome is unknown; after any other, nothing has changed.
   *     42710 if another load has the label
   */
  public Outcome commit(String label, LoadSignature signature, KeySearch search) {
    spools.sealAll();
    LoadRequest request = TableEdit.request(edits.values(), label, signature);
    Optional<LoadRecord> earlier = catalog.load(label);
    if (earlier.isPresent()) {
      return outcome(earlier.get(), request);
    }
    List<QuorumWriter.StagedPart> cargo = seal();
    for (int round = 0; round < MAX_KEY_SEARCHES; round++) {
      earlier = searchKeys(cargo, label, search);
      try {
        return earlier.isPresent()
            ? outcome(earlier.get(), request)
            : deliverAndPublish(cargo, request);
      } catch (KeysUnsearched _) {
        LOG.debug("load {} searches its keys again", lease.id());
      }
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: other transactions kept writing to a table that has a key",
        "Nothing was changed. Run the transaction again.",
        null);
  }

  /** For a load of no user's, whose tables have no keys. */
  public Outcome commit(String label) {
    return commit(
        label,
        LoadSignature.of(""),
        (table, _) -> {
          throw new IllegalStateException(table.name() + " has a key");
        });
  }

  /** Returns the load that has committed this label meanwhile: its rows are no duplicates. */
  private Optional<LoadRecord> searchKeys(
      List<QuorumWriter.StagedPart> cargo, String label, KeySearch search) {
    if (edits.values().stream().noneMatch(UniqueKeyCheck::concerns)) {
      return Optional.empty();
    }
    deliver(cargo);
    try (SnapshotPin pin = catalog.pin()) {
      Optional<LoadRecord> earlier = catalog.load(label);
      for (TableEdit edit : edits.values()) {
        if (earlier.isEmpty() && keys.needsSearch(edit, pin.snapshot())) {
          Snapshot next = TableEdit.applyAll(edits.values(), pin.snapshot());
          search.run(next.table(edit.table().id()).orElseThrow(), next);
          keys.noteSearch(edit, pin.snapshot());
        }
      }
      return earlier;
    }
  }

  private Outcome deliverAndPublish(List<QuorumWriter.StagedPart> cargo, LoadRequest request) {
    for (int round = 0; round < MAX_COMMIT_ROUNDS; round++) {
      deliver(cargo);
      preparation.yieldToCutover();
      try {
        Outcome outcome = outcome(publish(cargo, request), request);
        List<Part> added = cargo.stream().map(QuorumWriter.StagedPart::part).toList();
        preparation.awaitMerging(added, base, Duration.ofNanos(System.nanoTime() - began));
        return outcome;
      } catch (Overtaken _) {
        LOG.debug("load {} was overtaken by a move or a restart", lease.id());
      }
    }
    throw new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "tiles moved or workers restarted " + MAX_COMMIT_ROUNDS + " times under this load",
        "Nothing was changed. Try again.",
        null);
  }

  private Outcome outcome(LoadRecord load, LoadRequest request) {
    boolean repeated = load.id() != lease.id();
    mayBeVisible = !repeated;
    if (repeated) {
      TableEdit.requireRetry(edits.values(), request, load, base);
    }
    return new Outcome(load.version(), load.rows(), repeated);
  }

  private List<QuorumWriter.StagedPart> seal() {
    spools.sealAll();
    try {
      preparation.prepare(lease.id(), spools.takeSample());
    } catch (SqlException e) {
      LOG.info("load {} goes on with the tiles as they are: {}", lease.id(), e.getMessage());
    }
    return edits.values().stream()
        .flatMap(edit -> edit.added().stream())
        .map(part -> new QuorumWriter.StagedPart(part, spools.of(part)))
        .toList();
  }

  /** A load without rows asks nothing of the workers, so lost tables can always be dropped. */
  private boolean deliver(List<QuorumWriter.StagedPart> cargo) {
    if (!cargo.isEmpty()) {
      writer.replicate(cargo, catalog::latest, this::keptParts);
    }
    return !cargo.isEmpty();
  }

  /**
   * Parts that were merged or removed since the snapshot do not move with their tiles, and a query
   * needs them on one worker with this load's. False if that was not needed, or not possible.
   */
  private boolean deliverToOldReplicas(List<QuorumWriter.StagedPart> cargo) {
    Snapshot latest = catalog.latest();
    if (latest.layout().equals(base.layout())
        || Set.copyOf(latest.parts()).containsAll(base.parts())) {
      return false;
    }
    try {
      writer.replicate(cargo, () -> base, this::keptParts);
      return true;
    } catch (SqlException e) {
      if (e.state() != SqlState.UNAVAILABLE && e.state() != SqlState.DISK_FULL) {
        throw e;
      }
      LOG.info("load {} is read without its snapshot's replicas: {}", lease.id(), e.getMessage());
      return false;
    }
  }

  private List<PartRef> keptParts(Snapshot snapshot) {
    return snapshot.tables().stream()
        .filter(
            table ->
                !edits.containsKey(table.id()) || edit(table.id()).kind() == TableEdit.Kind.KEEP)
        .flatMap(table -> table.parts().stream())
        .map(Part::ref)
        .toList();
  }

  private LoadRecord publish(List<QuorumWriter.StagedPart> cargo, LoadRequest request) {
    mayBeVisible = true;
    try {
      return catalog.commit(
          lease,
          request,
          head ->
              new CatalogChange(
                  after(head), writer.witnesses(cargo, head.layout()).orElseThrow(Overtaken::new)));
    } catch (SqlException e) {
      mayBeVisible = e.state() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN;
      throw e;
    } catch (Overtaken | KeysUnsearched e) {
      mayBeVisible = false;
      throw e;
    }
  }

  private Snapshot after(Snapshot head) {
    Snapshot next = TableEdit.applyAll(edits.values(), head);
    ViewConflicts.requireNone(next, TableEdit.applyAll(edits.values(), base), head);
    if (edits.values().stream().anyMatch(edit -> keys.needsSearch(edit, head))) {
      throw new KeysUnsearched();
    }
    return keys.mark(next);
  }

  /**
   * Aborts, unless it has committed. Clean-up deletes whatever the workers are not told of here.
   */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    transport.close();
    lease.close();
    if (!mayBeVisible) {
      writer.retract();
    }
    spools.close();
  }
}
