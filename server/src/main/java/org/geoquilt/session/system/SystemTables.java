package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.controller.WorkerHeat;
import org.geoquilt.cluster.gateway.Disclosure;
import org.geoquilt.cluster.gateway.QueryStatus;
import org.geoquilt.cluster.health.SlowStart;
import org.geoquilt.cluster.health.WorkerStatus;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.geometry.Box;
import org.geoquilt.metadata.SnapshotPin;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.storage.store.Inventory;
import org.geoquilt.tiling.Tile;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;

/**
 * The schema {@code system}: the whole cluster as it is now, whatever the transaction sees.
 *
 * @param reader the role for whose eyes the rows are
 */
public record SystemTables(
    GatewayServices services, AccessControl access, Supplier<Authority> reader) {
  /** The outermost tiles are unbounded, and are drawn up to here: past any map in metres. */
  private static final Box DRAWN = new Box(-0x1p30, -0x1p30, 0x1p30, 0x1p30);

  /**
   * The command {@code geoquilt load} puts a digest into the label of each share of a bulk load.
   */
  private static final Pattern DIGEST_OF_A_SHARE =
      Pattern.compile("(\\] share \\d+/\\d+) \\p{XDigit}+");

  public List<SystemView> views() {
    return uncensoredViews().stream()
        .map(new PlaceCensor(services.catalog(), reader)::apply)
        .toList();
  }

  private List<SystemView> uncensoredViews() {
    return List.of(
        new SystemView(
            "system",
            "workers",
            """
            name text, host text, state text, tiles int8, weight float8, bytes int8, cpu_ms float8,
            sickness text, warming bool, draining bool, utilisation float8, balancing text
            """,
            this::workers),
        new SystemView(
            "system", "coordinators", "name text, state text, leader bool", this::coordinators),
        new SystemView(
            "system",
            "loads",
            "label text, state text, version int8, rows int8, user_name text, digest text, tables _text",
            this::loads),
        new SystemView(
            "system",
            "tiles",
            "id text, geom geometry, weight float8, replicas text, healthy_replicas int4",
            this::tiles),
        new SystemView(
            "system",
            "queries",
            """
            id int8, application_name text, sql text, state text, snapshot int8, elapsed_ms float8,
            cpu_ms float8, workers int4, busiest_worker_cpu_ms float8, exchanged_bytes int8,
            retries int4, gateway_cpu_ms float8, busiest_node_bytes int8, peak_memory_bytes int8,
            spilled_bytes int8, user_name text, pid int4, waits_for _int4
            """,
            () -> services.driver().queries().stream().map(this::query)),
        new SystemView(
            "system",
            "progress",
            "id int8, application_name text, percent int4",
            () ->
                services.driver().queries().stream()
                    .filter(query -> !query.state().hasEnded())
                    .map(
                        query ->
                            row(
                                query.id(),
                                query.applicationName(),
                                (int) (100 * query.progress())))));
  }

  /** A worker's tiles and weight count every replica that it holds. */
  private Stream<Object[]> workers() {
    try (SnapshotPin pin = services.catalog().pin()) {
      Map<String, Long> tiles = new HashMap<>();
      Map<String, Double> weights = new HashMap<>();
      for (Tile tile : pin.snapshot().layout().tiles()) {
        for (String worker : tile.replicas()) {
          tiles.merge(worker, 1L, Long::sum);
          weights.merge(worker, tile.weight(), Double::sum);
        }
      }
      List<Member> workers = services.catalog().members().workers();
      Map<String, Inventory> disks = services.control().replicaReports().inventories();
      Map<String, WorkerStatus> statuses = services.driver().workerStatuses();
      Map<String, Double> cpu = Maps.transformValues(statuses, status -> status.cpuNanos() / 1e6);
      Map<String, Boolean> warming =
          Maps.transformValues(statuses, status -> SlowStart.isHeld(status.load().coldNanos()));
      WorkerHeat heat = services.control().heat();
      Map<String, String> actions = Maps.transformValues(heat.actions(), SystemTables::word);
      return workers.stream()
          .map(
              worker ->
                  row(
                      worker.name(),
                      worker.host(),
                      worker.state(),
                      tiles.getOrDefault(worker.name(), 0L),
                      weights.getOrDefault(worker.name(), 0.0),
                      disks.containsKey(worker.name()) ? disks.get(worker.name()).bytes() : null,
                      cpu.get(worker.name()),
                      worker.sickness().orElse(null),
                      warming.get(worker.name()),
                      worker.draining(),
                      heat.utilisations().get(worker.name()),
                      actions.get(worker.name())));
    }
  }

  private Stream<Object[]> coordinators() {
    List<Member> coordinators = services.control().coordinators();
    String leader = services.catalog().controller().orElse(null);
    return coordinators.stream()
        .map(member -> row(member.name(), member.state(), member.name().equals(leader)));
  }

  /** Read after a pin, so that a label that is absent had not been committed when it was asked. */
  private Stream<Object[]> loads() {
    try (SnapshotPin pin = services.catalog().pin()) {
      Map<Long, String> names = new HashMap<>();
      Namespace namespace = pin.snapshot().namespace();
      for (Table table : namespace.tables()) {
        names.put(
            table.oid(), new ListedName(namespace.schemaOf(table).name(), table.name()).text());
      }
      Authority authority = reader.get();
      boolean readsAll = Disclosure.canSeeLayout(authority, pin::snapshot);
      return services.loader().list().stream()
          .filter(load -> authority.holds(Role.READER) || isOwn(authority, load))
          .map(load -> load(load, names, readsAll || isOpenTo(authority, load, namespace)));
    }
  }

  private boolean isOwn(Authority reader, LoadRecord load) {
    return access.name().equals(load.user()) && reader.equals(access.authority());
  }

  /** A load's count tells of hidden rows, and its digest lets a reader try guesses at them. */
  private boolean isOpenTo(Authority reader, LoadRecord load, Namespace namespace) {
    return isOwn(reader, load)
        || (!load.tables().isEmpty()
            && load.tables().stream()
                .allMatch(
                    oid ->
                        namespace
                            .table(oid)
                            .filter(table -> reader.canReadAll(table, namespace.schemaOf(table)))
                            .isPresent()));
  }

  /** A load's tables are shown by their present names, without those that have been dropped. */
  private static Object[] load(LoadRecord load, Map<Long, String> names, boolean isOpen) {
    String label =
        isOpen || load.label() == null
            ? load.label()
            : DIGEST_OF_A_SHARE.matcher(load.label()).replaceAll("$1 0");
    if (load.state() == LoadRecord.State.RUNNING) {
      return row(label, word(load.state()), null, null, null, null, null);
    }
    List<String> tables = load.tables().stream().map(names::get).filter(Objects::nonNull).toList();
    return row(
        label,
        word(load.state()),
        load.version(),
        !isOpen || load.rows() == LoadRecord.UNKNOWN_ROWS ? null : load.rows(),
        load.user(),
        isOpen ? load.digest() : null,
        tables);
  }

  private Stream<Object[]> tiles() {
    try (SnapshotPin pin = services.catalog().pin()) {
      Snapshot snapshot = pin.snapshot();
      int[] healthy = services.control().replicaReports().healthyReplicas(snapshot);
      return IntStream.range(0, healthy.length)
          .mapToObj(at -> tile(snapshot.layout().tiles().get(at), healthy[at]));
    }
  }

  private static Object[] tile(Tile tile, int healthyReplicas) {
    return row(
        tile.cell().toString(),
        boundary(tile),
        tile.weight(),
        String.join(",", tile.replicas()),
        healthyReplicas);
  }

  /** With the upper edges, which belong to the neighbours. */
  private static Geometry boundary(Tile tile) {
    Box cell = tile.cell().box();
    Box box =
        new Box(cell.minX(), cell.minY(), Math.nextUp(cell.maxX()), Math.nextUp(cell.maxY()))
            .intersection(DRAWN);
    return box.isEmpty()
        ? null
        : Geometries.factory(Geometries.WGS_84)
            .toGeometry(new Envelope(box.minX(), box.maxX(), box.minY(), box.maxY()));
  }

  /** The text may tell what its author is looking for, so other users do not get it. */
  private Object[] query(QueryStatus query) {
    boolean shown = query.user().equals(access.name()) || access.holds(Role.ADMINISTRATOR);
    return row(
        query.id(),
        query.applicationName(),
        shown ? query.sql() : "<insufficient privilege>",
        word(query.state()),
        query.snapshot(),
        query.elapsedMillis(),
        query.cpuMillis(),
        query.workers(),
        query.busiestWorkerCpuMillis(),
        query.exchangedBytes(),
        query.retries(),
        query.gatewayCpuMillis(),
        query.busiestNodeBytes(),
        query.peakMemoryBytes(),
        query.spilledBytes(),
        query.user(),
        query.pid(),
        query.state() == QueryStatus.State.WAITING
            ? query.waitsFor().stream().map(Integer::longValue).toList()
            : null);
  }

  private static String word(Enum<?> state) {
    return state.name().toLowerCase(Locale.ROOT);
  }
}
