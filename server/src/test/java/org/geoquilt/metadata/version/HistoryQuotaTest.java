package org.geoquilt.metadata.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.NamedSnapshot;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.PastSnapshot;
import org.geoquilt.catalog.Protection;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.ViewSource;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;

/** Checks whose definitions history gives up when it has too many. */
class HistoryQuotaTest {
  private Snapshot latest =
      new Snapshot(0, List.of(), Layout.UNPLACED)
          .withHistory(History.NONE.withRetention(Duration.ofDays(1), 0));

  private void commit(long oid, String owner, TableRule rule) {
    Namespace next =
        latest
            .namespace()
            .with(
                new Table(oid, "t" + oid, List.of(), List.of())
                    .withRules(List.of(rule))
                    .withRights(owner, Protection.INITIAL));
    long version = latest.version() + 1;
    latest =
        latest
            .withHistory(latest.history().recording(version, latest.namespace(), next))
            .withNamespace(next)
            .withVersion(version);
    latest = latest.withHistory(new HistoryQuota(10, 20 * 800).apply(latest));
  }

  private Optional<String> commentAt(long version, long oid) {
    return new PastSnapshot(latest, version)
        .definitions()
        .namespace()
        .table(oid)
        .map(table -> table.comments().getFirst().text());
  }

  @Test
  void testBusyOwnerGivesUpOnlyItsOwnUnnamedPast() {
    Map<Long, String> ofGuest = new HashMap<>();
    commit(100_001, "ann", new TableRule.Comment("", "first"));
    commit(100_001, "ann", new TableRule.Comment("", "second"));
    for (int round = 0; round < 300; round++) {
      commit(100_002 + round % 30, "guest", new TableRule.Comment("", "round " + round));
      ofGuest.put(latest.version(), "round " + round / 30 * 30);
      if (round == 70) {
        latest =
            latest.withHistory(
                latest
                    .history()
                    .withSnapshot(new NamedSnapshot("s", latest.version(), Instant.EPOCH)));
      }
    }

    // For the snapshot, each table keeps two revisions, with a blank one before each.
    assertThat(latest.history().revisions()).hasSizeLessThan(20 + 4 * 31);
    assertThat(commentAt(1, 100_001)).contains("first");
    assertThat(commentAt(latest.history().snapshot("s").version(), 100_002)).contains("round 60");
    ofGuest.forEach(
        (version, text) -> assertThat(commentAt(version, 100_002).orElse(text)).isEqualTo(text));
  }

  @Test
  void testViewIsAbsentWhereItsTableWasGivenUp() {
    commit(100_001, "guest", new TableRule.Comment("", "first"));
    ViewSource source = ViewSource.of(null, "t100001", latest.requireTable("t100001"));
    commit(100_002, "ann", new TableRule.View("TABLE t100001", List.of(source), false, true));
    for (int round = 0; round < 30; round++) {
      commit(100_001, "guest", new TableRule.Comment("", "round " + round));
    }
    assertThat(new PastSnapshot(latest, 2).definitions().tables()).isEmpty();
  }
}
