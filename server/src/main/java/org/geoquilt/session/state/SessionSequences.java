package org.geoquilt.session.state;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.NumberRun;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.cluster.write.Load;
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
  private final String handle = Secrets.random();
  private final Runnable unregister;

  /** The oid of the sequence that {@code lastval} reads, or null. */
  private Long lastDrawn;

  private Transaction transaction;
  private Namespace namespace;

  public SessionSequences(Catalog catalog) {
    this.catalog = catalog;
    unregister = SequenceCalls.register(handle, this);
  }

  /** The first argument of this session's calls. */
  public Expr handle() {
    return new Expr.Constant(handle, Type.TEXT);
  }

  /** Says where the calls from now on are made. Numbers that a failed statement left are lost. */
  public synchronized void enter(Transaction current) {
    transaction = current;
    namespace = current.definitions().namespace();
    blocks.clear();
  }

  /** Draws so many numbers, or all that are left, as if by that many calls of {@code nextval}. */
  public synchronized SequenceCounters.Draw draw(Sequence sequence, long wanted) {
    if (!mayFillIdentity(sequence)) {
      checkHasEither(Privilege.USAGE, Privilege.UPDATE, sequence);
    }
    GivenValues given =
        transaction
            .begunLoad()
            .map(load -> load.givenValues().of(sequence.oid()))
            .orElse(GivenValues.NONE);
    SequenceCounters.Draw draw = catalog.sequences().draw(sequence, wanted, given);
    remember(sequence.oid(), draw.numbers().last());
    return draw;
  }

  /** As in PostgreSQL, who may write an identity column needs no privilege on its sequence. */
  private boolean mayFillIdentity(Sequence sequence) {
    Authority authority = transaction.access().authority();
    return sequence
        .ownedBy()
        .filter(Sequence.OwnedBy::identity)
        .flatMap(column -> namespace.table(column.table()))
        .filter(table -> authority.has(Privilege.INSERT, table, Authority.ANY_COLUMN))
        .isPresent();
  }

  private void checkHasEither(Privilege one, Privilege other, Sequence sequence) {
    Authority authority = transaction.access().authority();
    if (!authority.has(one, sequence)) {
      authority.checkHas(other, sequence, Grant.WHOLE);
    }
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
    return currentValues.get(lastDrawn);
  }

  private static SqlException undefined(String what) {
    return new SqlException(
        SqlState.NOT_IN_PREREQUISITE_STATE, what + " is not yet defined in this session");
  }

  @Override
  public synchronized long setval(long oid, long value, boolean called) {
    Sequence sequence = require(oid);
    transaction.access().authority().checkHas(Privilege.UPDATE, sequence, Grant.WHOLE);
    SequenceOptions options = sequence.options();
    if (!options.contains(value)) {
      throw new SqlException(
          SqlState.NUMERIC_OUT_OF_RANGE,
          "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)"
              .formatted(value, sequence.name(), options.min(), options.max()));
    }
    SequencePosition position = new SequencePosition(value, called);
    Optional<Load> load = transaction.begunLoad();
    load.ifPresent(begun -> begun.givenValues().keepFromMoving(sequence));
    if (load.isPresent() && !isCommittedBound(oid, value)) {
      // Only this transaction's ALTER allows the value, so a rollback must undo both.
      load.get().ddl().restart(sequence, position);
      namespace = transaction.definitions().namespace();
    } else {
      catalog.sequences().set(sequence, position);
    }
    blocks.remove(oid);
    if (called) {
      currentValues.put(oid, value);
    }
    return value;
  }

  private boolean isCommittedBound(long oid, long value) {
    return catalog
        .latest()
        .namespace()
        .sequence(oid)
        .map(committed -> committed.options().contains(value))
        .orElse(true);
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
    Optional<Expr.Call> change =
        Determinism.sequenceCalls(plan).filter(SequenceCalls::changeSequence).findFirst();
    if (change.isEmpty()) {
      return PlanBuilder.mapExpressions(plan, this::withCurrentValues);
    }

    transaction.requireWritable(change.get().function() + "()");
    return plan;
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
        ? new Expr.Constant(currentValues.get(oid), Type.BIGINT)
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
