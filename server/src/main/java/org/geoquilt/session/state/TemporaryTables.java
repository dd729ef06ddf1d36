package org.geoquilt.session.state;

import java.util.Optional;
import org.geoquilt.catalog.Schema;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.error.SqlException;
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
    if (load.definitions().namespace().schema(schema.oid()).isEmpty()) {
      load.put(schema);
    }
    return schema;
  }

  public void dropAll() {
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
