package org.geoquilt.bench.peak;

import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.Feed;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.LateLoads;
import org.geoquilt.bench.peak.Observation.DigestKey;
import org.geoquilt.bench.peak.Observation.Part;

/** One statement that reads, from one snapshot, the digests by which writes are recognised. */
final class DigestQuery {
  private final Atlas atlas;
  private final Feed feed;
  private final List<String> branches = new ArrayList<>();

  private DigestQuery(Atlas atlas) {
    this.atlas = atlas;
    this.feed = new Feed(atlas);
  }

  /** Looks for these writes by their ids, and for any correction of these loads. */
  static DigestQuery of(Atlas atlas, Set<Write> writes) {
    DigestQuery query = new DigestQuery(atlas);
    IntSummaryStatistics loads = new IntSummaryStatistics();
    NavigableSet<Long> rows = new TreeSet<>();
    for (Write write : writes) {
      switch (write) {
        case Write.FeedLoad(int number) -> loads.accept(number);
        case Write.Correction(long id) -> rows.add(id);
        case Write.LateLoad(int number) -> query.addLateLoad(number);
      }
    }
    if (loads.getCount() > 0) {
      query.addFeedFrom(loads.getMin());
      rows.tailSet(query.feed.firstId(loads.getMin())).clear();
    }
    if (!rows.isEmpty()) {
      query.addRows(rows.stream().map(String::valueOf).collect(joining(", ", "id IN (", ")")));
    }
    return query;
  }

  /** Looks for every load and correction that any run may have made, and for some late loads. */
  static DigestQuery census(Atlas atlas, Set<Write> known) {
    DigestQuery query = new DigestQuery(atlas);
    Feed feed = query.feed;
    query.addFeedFrom(0);
    query.addRows("id < %d AND id %% %d = 0".formatted(feed.oldRowLimit(), feed.oldRowStride()));
    for (Write write : known) {
      if (write instanceof Write.LateLoad(int number)) {
        query.addLateLoad(number);
      }
    }
    return query;
  }

  private void addRows(String condition) {
    addGroups(Part.ROW, AtlasTable.SIGHTINGS, "id", condition);
  }

  private void addFeedFrom(int load) {
    addRows(
        "id >= %d AND (id - %1$d) %% %d < %d"
            .formatted(feed.firstId(load), Feed.IDS_PER_LOAD, Feed.CORRECTABLE_PER_LOAD));
    String number = "(id - %d) / %d".formatted(feed.firstId(0), Feed.IDS_PER_LOAD);
    addGroups(Part.FEED_SIGHTINGS, AtlasTable.SIGHTINGS, number, "id >= " + feed.firstId(load));
    long firstBurn = atlas.firstFeedId(AtlasTable.BURNS);
    addGroups(Part.FEED_BURN, AtlasTable.BURNS, "id - " + firstBurn, "id >= " + (firstBurn + load));
  }

  private void addLateLoad(int number) {
    Atlas.Ids ids = new LateLoads(atlas).ids(number);
    String condition = "id >= " + ids.first() + " AND id < " + ids.end();
    branches.add(
        select(Part.LATE_ROWS, LateLoads.table(number), number + "::bigint", condition)
            + " HAVING count(*) > 0");
  }

  private void addGroups(Part part, AtlasTable table, String number, String condition) {
    branches.add(select(part, table, number, condition) + " GROUP BY 2");
  }

  private static String select(Part part, AtlasTable table, String number, String condition) {
    return "SELECT '%s'::text, %s, count(*), sum(%s) FROM %s WHERE %s"
        .formatted(part, number, RowDigest.checksumSql(table), table.sqlName(), condition);
  }

  Map<DigestKey, RowDigest> run(BenchClient client) throws SQLException {
    Map<DigestKey, RowDigest> digests = new HashMap<>();
    if (!branches.isEmpty()) {
      for (List<String> row : client.rows(String.join("\nUNION ALL ", branches))) {
        digests.merge(
            new DigestKey(Part.valueOf(row.get(0)), Long.parseLong(row.get(1))),
            new RowDigest(Long.parseLong(row.get(2)), Long.parseLong(row.get(3))),
            RowDigest::plus);
      }
    }
    return digests;
  }
}
