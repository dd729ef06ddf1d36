package org.geoquilt.session.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.Member;
import org.geoquilt.metadata.SnapshotPin;

/**
 * Garbage collection of the temporary tables that their sessions could not drop. A table's stored
 * name tells its gateway and its session. Only that gateway knows whether the session has ended, so
 * another drops the table only after that one has long been down.
 */
public final class TemporaryTableSweeper {
  public static final Duration PAUSE = Duration.ofSeconds(5);

  /** So many sweeps take at least an hour. A gateway that is only cut off keeps its sessions. */
  public static final int PATIENCE = 720;

  private final Catalog catalog;
  private final LoadFactory loader;
  private final String gateway;
  private final long incarnation;

  /** The prefixes of this process's sessions, each listed before it names any table. */
  private final Set<String> open = ConcurrentHashMap.newKeySet();

  /** For each table without a running gateway, how many sweeps in a row have found it so. */
  private Map<Long, Integer> absences = Map.of();

  public TemporaryTableSweeper(
      Catalog catalog, LoadFactory loader, String gateway, long incarnation) {
    this.catalog = catalog;
    this.loader = loader;
    this.gateway = gateway;
    this.incarnation = incarnation;
  }

  private static String prefixOf(String gateway) {
    return Table.TEMPORARY + Hashing.farmHashFingerprint64().hashString(gateway, UTF_8) + "_";
  }

  String newPrefix() {
    return prefixOf(gateway) + Long.toHexString(ThreadLocalRandom.current().nextLong()) + "_";
  }

  void keep(String prefix) {
    open.add(prefix);
  }

  void release(String prefix) {
    open.remove(prefix);
  }

  /** For one thread, after each {@link #PAUSE}. */
  public void sweep() {
    Map<Long, Integer> before = absences;
    absences = new HashMap<>();
    List<Table> tables = catalog.latest().tables().stream().filter(Table::isTemporary).toList();
    if (tables.isEmpty() || !catalog.isConnected()) {
      return;
    }
    List<Member> running = catalog.members().all().stream().filter(Member::isAlive).toList();
    // A process that another has replaced under its name does not know that one's sessions.
    if (running.stream()
        .noneMatch(m -> m.name().equals(gateway) && m.incarnation() == incarnation)) {
      return;
    }
    List<String> owners = running.stream().map(member -> prefixOf(member.name())).toList();
    tables.stream()
        .filter(table -> owners.stream().noneMatch(table.name()::startsWith))
        .forEach(table -> absences.put(table.id(), before.getOrDefault(table.id(), 0) + 1));
    Set<Long> abandoned =
        tables.stream()
            .filter(table -> hasEnded(table) || absences.getOrDefault(table.id(), 0) > PATIENCE)
            .map(Table::id)
            .collect(Collectors.toSet());
    if (!abandoned.isEmpty()) {
      drop(table -> abandoned.contains(table.id()));
    }
  }

  private boolean hasEnded(Table table) {
    return table.name().startsWith(prefixOf(gateway))
        && open.stream().noneMatch(table.name()::startsWith);
  }

  void drop(Predicate<Table> chosen) {
    try (SnapshotPin pin = catalog.pin();
        Load load = loader.begin(pin.snapshot(), null)) {
      pin.snapshot().tables().stream().filter(chosen).forEach(table -> load.drop(table.id()));
      load.commit(null);
    }
  }
}
