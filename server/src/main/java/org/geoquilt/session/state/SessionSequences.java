package org.geoquilt.session.state;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.NumberRun;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.SequenceCalls;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SequenceCounters;
import org.geoquilt.operator.write.GivenValues;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.security.Secrets;
import org.geoquilt.sql.planner.CommittedStates;

/**
 * One session's calls of {@code nextval} and {@code setval}, and what {@code currval} and {@code
 * lastval} remember of them. A draw from the catalog is for exactly the calls that are about to be
 * made, so a session keeps no numbers for later and leaves no gaps of its own. Thread-safe.
 */
public final class SessionSequences implements SequenceCalls.Source, AutoCloseable {
  /** The numbers that have been drawn for announced calls, and how many more calls will come. */
  private static final class Block {
    NumberRun numbers;
    long used;
    long expected;
  }

  private final Catalog catalog;
  private final Map<Long, Long> currentValues = new HashMap<>();
  private final Map<Long, Block> blocks = new HashMap<>();

  /** How many numbers the statement at hand has drawn from each sequence. */
  private final Map<Long, Long> drawnByStatement = new HashMap<>();

  private final String handle = Secrets.random();
  private final Runnable unregister;

  /** The oid of the sequence that {@code lastval} reads, or null. */
  private Long lastDrawn;

  private Transaction transaction;

  /** This is the session's role, or in a refresh the view's owner. */
  private Supplier<Authority> caller;

  private Namespace namespace;

  /** The latest definitions, once a statement on an older snapshot has needed them. */
  private Snapshot latest;

  public SessionSequences(Catalog catalog) {
    this.catalog = catalog;
    unregister = SequenceCalls.register(handle, this);
  }

  /** The first argument of this session's calls. */
  public Expr handle() {
    return new Expr.Constant(handle, Type.TEXT);
  }

  public synchronized void beginStatement() {
    drawnByStatement.clear();
    latest = null;
  }

  /** Says where the calls from now on are made. Numbers that a failed statement left are lost. */
  public synchronized void enter(Transaction current, Supplier<Authority> caller) {
    this.caller = caller;
    transaction = current;
    namespace = current.definitions().namespace();
    blocks.clear();
  }

  /** Draws so many numbers, or all that are left, as if by that many calls of {@code nextval}. */
  public synchronized SequenceCounters.Draw draw(Sequence sequence, long wanted) {
    if (transaction.isReadOnly() && !namespace.isTemporary(sequence)) {
      transaction.requireWritable("nextval()");
    }
    if (!mayFillIdentity(sequence)) {
      checkHasEither(Privilege.USAGE, Privilege.UPDATE, sequence);
    }
    GivenValues given =
        transaction
            .begunLoad()
            .map(load -> load.givenValues().of(sequence.oid()))
            .orElse(GivenValues.NONE);
    Sequence source = current(sequence.oid());
    if (wasAltered(source) && mayGoBack(source)) {
      source = restart(source, catalog.sequences().positions(List.of(source)).getFirst());
    }
    SequenceCounters.Draw draw = catalog.sequences().draw(source, wanted, given);
    if (transaction.begunLoad().isPresent()) {
      transaction.begunLoad().get().sequenceRestarts().noteDraw(source, draw.numbers());
    }
    drawnByStatement.merge(sequence.oid(), draw.numbers().count(), Long::sum);
    remember(sequence.oid(), draw.numbers().last());
    return draw;
  }

  /**
   * Returns the sequence as it counts now. Sequences are outside snapshots, so that is its latest
   * committed definition, unless the transaction has altered or restarted it.
   */
  private Sequence current(long oid) {
    Sequence own = require(oid);
    if (!transaction.isRepeatable()
        || committed(oid)
            .filter(
                then -> then.options().equals(own.options()) && then.origin().equals(own.origin()))
            .isEmpty()) {
      return own;
    }
    return latest().namespace().sequence(oid).orElse(own);
  }

  private Snapshot latest() {
    if (latest == null) {
      latest = transaction.access().latest();
    }
    return latest;
  }

  /** Returns the sequence as the statement's snapshot has it, without the transaction's changes. */
  private Optional<Sequence> committed(long oid) {
    return transaction.pin().flatMap(pin -> pin.snapshot().namespace().sequence(oid));
  }

  private boolean wasAltered(Sequence sequence) {
    return transaction
        .begunLoad()
        .filter(load -> load.sequenceRestarts().hasAltered(sequence))
        .isPresent();
  }

  /** Whether a draw by these altered options could leave others with numbers that were given. */
  private boolean mayGoBack(Sequence altered) {
    return altered.options().cycle()
        || committed(altered.oid())
            .filter(then -> then.options().ascends() != altered.options().ascends())
            .isPresent();
  }

  /** Gives the transaction a position of its own, which a rollback discards. */
  private Sequence restart(Sequence sequence, SequencePosition position) {
    Load load = transaction.begunLoad().orElseThrow();
    load.ddl().restart(sequence, position);
    namespace = load.definitions().namespace();
    return require(sequence.oid());
  }

  /** As in PostgreSQL, who may write an identity column needs no privilege on its sequence. */
  private boolean mayFillIdentity(Sequence sequence) {
    Authority authority = caller.get();
    return sequence
        .ownedBy()
        .filter(Sequence.OwnedBy::identity)
        .flatMap(column -> namespace.table(column.table()))
        .filter(
            table -> authority.has(Privilege.INSERT, withLatestRights(table), Authority.ANY_COLUMN))
        .isPresent();
  }

  private void checkHasEither(Privilege one, Privilege other, Sequence sequence) {
    if (!has(one, sequence) && !has(other, sequence)) {
      throw Authority.denied(sequence);
    }
  }

  private boolean has(Privilege privilege, Sequence sequence) {
    return caller.get().has(privilege, withLatestRights(sequence));
  }

  /** An older snapshot must not keep a revoked privilege alive. */
  private CatalogObject withLatestRights(CatalogObject object) {
    return transaction
        .pin()
        .filter(_ -> transaction.isRepeatable())
        .map(pin -> new CommittedStates(pin.snapshot(), latest()).withLatestRights(object))
        .orElse(object);
  }

  private void remember(long sequence, long number) {
    currentValues.put(sequence, number);
    lastDrawn = sequence;
  }

  @Override
  public synchronized void expect(long sequence, long calls) {
    Block block = blocks.computeIfAbsent(sequence, _ -> new Block());
    block.expected = Math.max(block.expected, calls);
  }

  @Override
  public synchronized long nextval(long sequence) {
    Block block = blocks.computeIfAbsent(sequence, _ -> new Block());
    if (block.numbers == null || block.used == block.numbers.count()) {
      block.numbers = draw(require(sequence), Math.max(1, block.expected)).numbers();
      block.used = 0;
    }
    block.expected--;
    long number = block.numbers.get(block.used++);
    remember(sequence, number);
    return number;
  }

  @Override
  public synchronized long currval(long sequence) {
    checkHasEither(Privilege.USAGE, Privilege.SELECT, require(sequence));
    String name = require(sequence).name();
    if (!currentValues.containsKey(sequence)) {
      throw undefined("currval of sequence \"" + name + "\"");
    }
    return currentValues.get(sequence);
  }

  @Override
  public synchronized long lastval() {
    if (lastDrawn == null || namespace.sequence(lastDrawn).isEmpty()) {
      throw undefined("lastval");
    }
    return currval(lastDrawn);
  }

  private static SqlException undefined(String what) {
    return new SqlException(
        SqlState.NOT_IN_PREREQUISITE_STATE, what + " is not yet defined in this session");
  }

  @Override
  public synchronized long setval(long oid, long value, boolean called) {
    caller.get().checkHas(Privilege.UPDATE, withLatestRights(require(oid)), Grant.WHOLE);
    Sequence sequence = current(oid);
    SequenceOptions options = sequence.options();
    if (!options.contains(value)) {
      throw new SqlException(
          SqlState.NUMERIC_OUT_OF_RANGE,
          "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
              .formatted(value, sequence.name(), options.min(), options.max()));
    }
    SequencePosition position = new SequencePosition(value, called);
    transaction.begunLoad().ifPresent(load -> load.givenValues().keepFromMoving(sequence));
    if (wasAltered(sequence)) {
      // As in PostgreSQL, the rollback of an ALTER SEQUENCE undoes the calls that followed it.
      restart(sequence, position);
    } else {
      catalog.sequences().set(sequence, position);
    }
    blocks.remove(oid);
    if (called) {
      currentValues.put(oid, value);
    }
    return value;
  }

  private Sequence require(long oid) {
    return namespace
        .sequence(oid)
        .orElseThrow(
            () ->
                new SqlException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "the relation is not a sequence, or has been dropped"));
  }

  /**
   * Prepares a plan to run, or fails if the transaction may not change the sequences that it does.
   * If it changes no sequence, {@code currval} and {@code lastval} are the same for all its rows.
   * They become constants then, which the workers can filter by.
   */
  public synchronized Plan prepare(Plan plan) {
    requireOneCurrentValue(plan);
    List<Expr.Call> changes =
        Determinism.sequenceCalls(plan).filter(SequenceCalls::changeSequence).toList();
    if (changes.isEmpty()) {
      return PlanBuilder.mapExpressions(plan, this::withCurrentValues);
    }
    for (Expr.Call change : changes) {
      if (SequenceCalls.sequenceOf(change).stream()
          .noneMatch(oid -> namespace.sequence(oid).filter(namespace::isTemporary).isPresent())) {
        transaction.requireWritable(change.function() + "()");
      }
    }
    return plan;
  }

  /**
   * RETURNING and DO UPDATE run after the statement has numbered its rows, and would read the last
   * row's number for each. A plan that draws by itself takes turns, as PostgreSQL does.
   */
  private void requireOneCurrentValue(Plan plan) {
    Set<Long> outdated =
        new HashSet<>(Maps.filterValues(drawnByStatement, count -> count > 1).keySet());
    Determinism.sequenceCalls(plan)
        .filter(SequenceCalls::changeSequence)
        .forEach(call -> SequenceCalls.sequenceOf(call).ifPresent(outdated::remove));
    for (long oid : outdated) {
      if (Determinism.sequenceCalls(plan)
          .filter(SequenceCalls::readCurrentValue)
          .anyMatch(call -> SequenceCalls.sequenceOf(call).orElse(oid) == oid)) {
        throw SqlException.unsupported(
            "currval or lastval after another part of the statement has drawn several numbers",
            "Read the column that holds the number instead.");
      }
    }
  }

  private Expr withCurrentValues(Expr expression) {
    if (!(expression instanceof Expr.Call call) || !SequenceCalls.occurIn(call)) {
      return expression;
    }
    Long oid = null;
    if (call.function().equals(SequenceCalls.LASTVAL)) {
      oid = lastDrawn;
    } else if (call.function().equals(SequenceCalls.CURRVAL)
        && SequenceCalls.sequenceOf(call).isPresent()) {
      oid = SequenceCalls.sequenceOf(call).getAsLong();
    }
    return currentValues.containsKey(oid) && namespace.sequence(oid).isPresent()
        ? new Expr.Constant(currval(oid), Type.BIGINT)
        : new Expr.Call(
            call.function(),
            call.arguments().stream().map(this::withCurrentValues).toList(),
            call.type());
  }

  /** Returns what makes {@code currval} and {@code lastval} answer as they do now. */
  public synchronized Runnable savepoint() {
    Map<Long, Long> valuesThen = Map.copyOf(currentValues);
    Long lastDrawnThen = lastDrawn;
    return () -> restore(valuesThen, lastDrawnThen);
  }

  private synchronized void restore(Map<Long, Long> values, Long last) {
    currentValues.clear();
    currentValues.putAll(values);
    lastDrawn = last;
  }

  /** DISCARD SEQUENCES. */
  public synchronized void discard() {
    currentValues.clear();
    lastDrawn = null;
  }

  @Override
  public void close() {
    unregister.run();
  }
}
