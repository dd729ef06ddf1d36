package org.geoquilt.plan;

import java.util.HashSet;
import java.util.Set;

/** Finds the stored tables that a plan reads, also those inside its edges. */
public final class ReferencedTables {
  private ReferencedTables() {}

  /** Their ids. */
  public static Set<Long> of(Plan plan) {
    Set<Long> tables = new HashSet<>();
    collect(plan, tables);
    return tables;
  }

  private static void collect(Plan plan, Set<Long> tables) {
    if (plan instanceof Scan scan) {
      tables.add(scan.table());
    } else if (plan instanceof FragmentScan fragments) {
      tables.add(fragments.table());
    } else if (plan instanceof Exchange.Pull pull) {
      pull.fetches().forEach(fetch -> collect(fetch.read(), tables));
    } else if (plan instanceof Exchange.Ranked ranked) {
      collect(ranked.rows(), tables);
      ranked.windows().forEach(window -> collect(window.pairs(), tables));
    } else if (plan instanceof Exchange.Read read) {
      collect(read.lineage(), tables);
    } else if (plan instanceof SharedPlan shared) {
      tables.addAll(shared.tables());
    } else if (plan instanceof SpatialExchange.Pull pull) {
      pull.kept().forEach(file -> collect(file.exchange().source(), tables));
    } else if (plan instanceof SpatialJoin join) {
      collect(join.edge(), tables);
    } else if (plan instanceof NearestSearch search) {
      collect(search.edge(), tables);
    } else if (plan instanceof HaloScan halo) {
      collect(halo.edge(), tables);
    } else if (plan instanceof RemoteProbe probe) {
      collect(probe.edge(), tables);
      if (probe.table() != RemoteProbe.INLINE && probe.table() != RemoteProbe.POINTS) {
        tables.add(probe.table());
      }
    }
    boolean joins = plan instanceof SpatialJoin || plan instanceof NearestSearch;
    plan.inputs().stream()
        .limit(joins ? 1 : Long.MAX_VALUE)
        .forEach(input -> collect(input, tables));
  }

  private static void collect(JoinEdge edge, Set<Long> tables) {
    for (JoinSide side : edge.side().withNested().toList()) {
      if (side instanceof JoinSide.IndexedSide indexed) {
        tables.add(indexed.scan().table());
      } else if (side instanceof JoinSide.BroadcastSide computed) {
        collect(computed.rows(), tables);
      }
    }
  }
}
