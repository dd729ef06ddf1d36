package org.geoquilt.sql.statement;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.data.type.Type;
import org.geoquilt.sql.tree.TableName;

/**
 * The clauses of CREATE SEQUENCE, ALTER SEQUENCE or an identity column. Each is null if the
 * statement does not have it.
 *
 * @param min empty for NO MINVALUE
 * @param max empty for NO MAXVALUE
 * @param restart empty for a RESTART without a value
 * @param ownedBy the dotted name of a column; empty for OWNED BY NONE
 * @param name that of an identity's SEQUENCE NAME
 */
public record SequenceClauses(
    Type type,
    Long increment,
    OptionalLong min,
    OptionalLong max,
    Long start,
    OptionalLong restart,
    Long cache,
    Boolean cycle,
    List<String> ownedBy,
    TableName name) {
  public static final SequenceClauses NONE = ofType(null);

  public static SequenceClauses ofType(Type type) {
    return new SequenceClauses(type, null, null, null, null, null, null, null, null, null);
  }

  /** The clauses that give a sequence these options, but for its type. */
  public static SequenceClauses copying(SequenceOptions model) {
    return new SequenceClauses(
        null,
        model.increment(),
        OptionalLong.of(model.min()),
        OptionalLong.of(model.max()),
        model.start(),
        null,
        model.cache(),
        model.cycle(),
        null,
        null);
  }

  /** The options of a new sequence, which has this type unless the clauses give one. */
  public SequenceOptions create(Type usual) {
    Type chosen = type == null ? usual : type;
    long step = increment == null ? 1 : increment;
    long least = bound(min, usualMin(chosen, step));
    long greatest = bound(max, usualMax(chosen, step));
    return new SequenceOptions(
        chosen,
        start == null ? (step > 0 ? least : greatest) : start,
        step,
        least,
        greatest,
        cycle != null && cycle,
        cache == null ? 1 : cache);
  }

  /** The options after ALTER SEQUENCE. A bound that was its type's limit follows a new type. */
  public SequenceOptions alter(SequenceOptions old) {
    Type chosen = type == null ? old.type() : type;
    long step = increment == null ? old.increment() : increment;
    long keptMin =
        old.min() == SequenceOptions.least(old.type()) ? SequenceOptions.least(chosen) : old.min();
    long keptMax =
        old.max() == SequenceOptions.greatest(old.type())
            ? SequenceOptions.greatest(chosen)
            : old.max();
    return new SequenceOptions(
        chosen,
        start == null ? old.start() : start,
        step,
        min == null ? keptMin : min.orElse(usualMin(chosen, step)),
        max == null ? keptMax : max.orElse(usualMax(chosen, step)),
        cycle == null ? old.cycle() : cycle,
        cache == null ? old.cache() : cache);
  }

  /** The number with which a sequence with these options restarts, if the clauses say RESTART. */
  public Optional<Long> restartValue(SequenceOptions options) {
    return Optional.ofNullable(restart).map(value -> value.orElse(options.start()));
  }

  private static long bound(OptionalLong clause, long usual) {
    return Optional.ofNullable(clause).map(value -> value.orElse(usual)).orElse(usual);
  }

  private static long usualMin(Type type, long increment) {
    return increment > 0 ? 1 : SequenceOptions.least(type);
  }

  private static long usualMax(Type type, long increment) {
    return increment > 0 ? SequenceOptions.greatest(type) : -1;
  }
}
