package org.geoquilt.catalog;

import java.util.Optional;
import java.util.Set;

/**
 * The definition of a sequence. Its state is outside all transactions, and so is kept apart.
 *
 * @param counter the id under which its high-water mark is kept
 * @param ownedBy the column with which it is dropped
 */
public record Sequence(
    RelationIdentity identity,
    SequenceOptions options,
    long counter,
    Origin origin,
    Optional<OwnedBy> ownedBy)
    implements Relation {
  /**
   * The sequence's creation or last RESTART. Each RESTART keeps the position under a new id, as
   * PostgreSQL keeps it in a new file, so that a rollback finds the old position again.
   *
   * @param id under which the position is kept. At first it is the id of the counter
   * @param position where the sequence stands while nothing is kept under that id
   */
  public record Origin(long id, SequencePosition position) {}

  /**
   * The column that owns a sequence.
   *
   * @param table the table's oid
   * @param column the column's id
   * @param identity whether the sequence is part of an identity column
   */
  public record OwnedBy(long table, int column, boolean identity) {}

  /** A new sequence, which no column owns. */
  public static Sequence create(RelationIdentity identity, SequenceOptions options, long counter) {
    Origin start = new Origin(counter, new SequencePosition(options.start(), false));
    return new Sequence(identity, options, counter, start, Optional.empty());
  }

  /** Fails with 42809 unless the relation is a sequence. */
  public static Sequence require(Relation relation) {
    if (relation instanceof Sequence sequence) {
      return sequence;
    }
    throw RelationKind.SEQUENCE.mismatch(relation.name());
  }

  @Override
  public RelationKind kind() {
    return RelationKind.SEQUENCE;
  }

  @Override
  public Set<Long> dependencies() {
    return ownedBy.map(owner -> Set.of(owner.table())).orElse(Set.of());
  }

  public boolean wasRestarted() {
    return origin.id() != counter;
  }

  public boolean isOfIdentityColumn() {
    return ownedBy.filter(OwnedBy::identity).isPresent();
  }

  public Sequence withIdentity(RelationIdentity other) {
    return new Sequence(other, options, counter, origin, ownedBy);
  }

  public Sequence withOptions(SequenceOptions other) {
    return new Sequence(identity, other, counter, origin, ownedBy);
  }

  public Sequence withOrigin(long id, SequencePosition position) {
    return new Sequence(identity, options, counter, new Origin(id, position), ownedBy);
  }

  /** For a sequence that has not been used yet. */
  public Sequence startingAt(SequencePosition position) {
    return withOrigin(origin.id(), position);
  }

  public Sequence withOwnedBy(Optional<OwnedBy> other) {
    return new Sequence(identity, options, counter, origin, other);
  }
}
