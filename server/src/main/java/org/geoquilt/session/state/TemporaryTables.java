package org.geoquilt.session.state;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session's temporary relations. They are ordinary ones, in a schema that belongs to the session
 * and is dropped at its end.
 */
public final class TemporaryTables {
  private static final Logger LOG = LoggerFactory.getLogger(TemporaryTables.class);

  private final TemporaryTableSweeper sweeper;

  /** Null until the session needs it. It is stored only once a transaction has committed it. */
  private Schema schema;

  /** The version since which the schema is known to be stored, if it is. */
  private OptionalLong storedSince = OptionalLong.empty();

  public TemporaryTables(TemporaryTableSweeper sweeper) {
    this.sweeper = sweeper;
  }

  public Optional<String> schemaName() {
    return Optional.ofNullable(schema).map(Schema::name);
  }

  /** The session's schema, which the load creates unless it is there. */
  public Schema schemaFor(Load load, String user) {
    if (schema == null) {
      schema = sweeper.newSchema(user);
    }
    if (!isIn(load.definitions())) {
      load.ddl().put(schema);
      load.onCommit(
          version -> {
            // A rollback to a savepoint may have taken the schema out of the load again.
            if (isIn(load.definitions())) {
              storedSince = OptionalLong.of(version);
            }
          });
    }
    return schema;
  }

  private boolean isIn(Snapshot snapshot) {
    return snapshot.namespace().schema(schema.oid()).isPresent();
  }

  /**
   * Fails if another node has dropped the schema, as one does when this gateway has long been cut
   * off. The names of the session's temporary tables would now mean any lasting ones that they hid.
   */
  public void requireNotLost(Snapshot snapshot) {
    if (storedSince.isPresent()
        && snapshot.version() >= storedSince.getAsLong()
        && !isIn(snapshot)) {
      throw new SqlException(
          SqlState.NOT_IN_PREREQUISITE_STATE,
          "this session's temporary tables have been dropped from outside",
          "Connect again, or run DISCARD ALL.",
          null);
    }
  }

  /**
   * Fails if a name would mean a lasting relation in an imported snapshot where it means a
   * temporary one today, or the other way round. Temporary relations are part of each snapshot, and
   * the session may have created, renamed or dropped some since the export.
   */
  public void requireSameHiding(Snapshot imported, Snapshot latest) {
    Namespace then = imported.namespace();
    for (String name : Sets.symmetricDifference(namesIn(imported), namesIn(latest))) {
      if (then.schemas().stream()
          .anyMatch(
              other -> !other.isTemporary() && then.relation(other.oid(), name).isPresent())) {
        throw SqlException.unsupported(
            "importing a snapshot in which \"" + name + "\" would mean another relation",
            "This session has created or dropped a temporary relation of that name since the"
                + " export. Give it another name, or create it after the import.");
      }
    }
  }

  private Set<String> namesIn(Snapshot snapshot) {
    return schema == null
        ? Set.of()
        : snapshot.namespace().relationsIn(schema.oid()).stream()
            .map(Relation::name)
            .collect(toSet());
  }

  public void dropAll() {
    storedSince = OptionalLong.empty();
    if (schema != null) {
      sweeper.drop(schema);
    }
  }

  /** At the session's end. What cannot be dropped now is swept up later. */
  public void close() {
    if (schema == null) {
      return;
    }
    try {
      dropAll();
    } catch (SqlException e) {
      LOG.warn("the schema {} will be dropped later: {}", schema.name(), e.getMessage());
    } finally {
      sweeper.release(schema);
    }
  }
}
