package org.geoquilt.catalog;

import java.util.Optional;
import java.util.Set;
import org.geoquilt.data.type.Type;

/**
 * The definition of a sequence. Its value is outside all transactions, and so is kept apart.
 *
 * @param counter the id under which its value is kept
 * @param ownedBy the column with which it is dropped
 */
public record Sequence(
    RelationIdentity identity,
    Type type,
    long start,
    long increment,
    long min,
    long max,
    boolean cycle,
    long counter,
    Optional<OwnedBy> ownedBy)
    implements Relation {
  /**
   * The column that owns a sequence.
   *
   * @param table the table's oid
   * @param column the column's id
   * @param identity whether the sequence is part of an identity column
   */
  public record OwnedBy(long table, int column, boolean identity) {}

  @Override
  public RelationKind kind() {
    return RelationKind.SEQUENCE;
  }

  @Override
  public Set<Long> dependencies() {
    return ownedBy.map(owner -> Set.of(owner.table())).orElse(Set.of());
  }

  public Sequence withIdentity(RelationIdentity other) {
    return new Sequence(other, type, start, increment, min, max, cycle, counter, ownedBy);
  }

  public Sequence withOwnedBy(Optional<OwnedBy> other) {
    return new Sequence(identity, type, start, increment, min, max, cycle, counter, other);
  }
}
