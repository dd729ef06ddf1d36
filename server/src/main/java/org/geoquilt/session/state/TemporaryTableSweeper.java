package org.geoquilt.session.state;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.catalog.Index;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.member.Member;

/**
 * Garbage collection of the temporary schemas that their sessions could not drop. A schema names
 * its gateway. Only that gateway knows whether the session has ended, so another drops the schema
 * only after that one has long been down.
 */
public final class TemporaryTableSweeper {
  public static final Duration PAUSE = Duration.ofSeconds(5);

  /** So many sweeps take at least an hour. A gateway that is only cut off keeps its sessions. */
  public static final int PATIENCE = 720;

  private final Catalog catalog;
  private final LoadFactory loader;
  private final String gateway;
  private final long incarnation;

  /** The oids of the schemas of this process's sessions, each listed before it is stored. */
  private final Set<Long> open = ConcurrentHashMap.newKeySet();

  /** For each schema without a running gateway, how many sweeps in a row have found it so. */
  private Map<Long, Integer> absences = Map.of();

  public TemporaryTableSweeper(
      Catalog catalog, LoadFactory loader, String gateway, long incarnation) {
    this.catalog = catalog;
    this.loader = loader;
    this.gateway = gateway;
    this.incarnation = incarnation;
  }

  Schema newSchema(String owner) {
    Schema schema = Schema.temporary(catalog.newOid(), owner, gateway);
    open.add(schema.oid());
    return schema;
  }

  void release(Schema schema) {
    open.remove(schema.oid());
  }

  /** For one thread, after each {@link #PAUSE}. */
  public void sweep() {
    Map<Long, Integer> before = absences;
    absences = new HashMap<>();
    List<Schema> schemas =
        catalog.latest().namespace().schemas().stream().filter(Schema::isTemporary).toList();
    if (schemas.isEmpty() || !catalog.isConnected()) {
      return;
    }
    List<Member> running = catalog.members().all().stream().filter(Member::isAlive).toList();
    // A process that another has replaced under its name does not know that one's sessions.
    if (running.stream()
        .noneMatch(m -> m.name().equals(gateway) && m.incarnation() == incarnation)) {
      return;
    }
    for (Schema schema : schemas) {
      String owner = schema.gateway().orElseThrow();
      if (running.stream().noneMatch(member -> member.name().equals(owner))) {
        absences.put(schema.oid(), before.getOrDefault(schema.oid(), 0) + 1);
      }
    }
    for (Schema schema : schemas) {
      if (hasEnded(schema) || absences.getOrDefault(schema.oid(), 0) > PATIENCE) {
        drop(schema);
      }
    }
  }

  private boolean hasEnded(Schema schema) {
    return schema.gateway().orElseThrow().equals(gateway) && !open.contains(schema.oid());
  }

  /** Drops the schema and all that is in it, if it is stored. */
  void drop(Schema schema) {
    try (SnapshotPin pin = catalog.pin()) {
      Namespace namespace = pin.snapshot().namespace();
      if (namespace.schema(schema.oid()).isEmpty()) {
        return;
      }
      try (Load load = loader.begin(pin.snapshot(), null)) {
        for (Relation relation : namespace.relationsIn(schema.oid())) {
          switch (relation) {
            case Table table -> load.ddl().drop(table.id());
            case Sequence sequence -> load.ddl().drop(sequence);
            case UserFunction function -> load.ddl().drop(function);
            case Index _ -> {}
          }
        }
        load.ddl().drop(schema);
        load.commit(null);
      }
    }
  }
}
