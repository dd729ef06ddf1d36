package org.geoquilt.storage.layer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.write.TestSegments;

/** The committed changes of one table, as plain lists: the reference that layers must equal. */
final class TableHistory {
  static final List<Integer> COLUMN_IDS = List.of(1, 2, 3, 4, 5, 6);

  record Change(long previous, long version, long timeline, RandomRows added, RandomRows deleted) {
    /** What a replica of these keys is sent. */
    Layer layer(KeyRanges keys) {
      TestSegments tombstones = TestSegments.tombstones(0, deleted.ids(), deleted.presences());
      return new Layer(
          keys,
          new LayerHeader(previous, version, 0, timeline, COLUMN_IDS),
          List.of((SegmentFile) added.part(0).covering(keys)),
          List.of((SegmentFile) tombstones.covering(keys)));
    }
  }

  private final Random random;
  private final List<Change> changes = new ArrayList<>();
  private Timelines timelines;
  private long nextRowId;

  TableHistory(Random random) {
    this.random = random;
    timelines = Timelines.beginningWith(random.nextLong());
  }

  Timelines timelines() {
    return timelines;
  }

  List<Change> changes() {
    return changes;
  }

  long latest() {
    return changes.isEmpty() ? 0 : changes.getLast().version();
  }

  /** Adds some rows and deletes others. Versions have gaps, since other tables change too. */
  Change commit() {
    long version = latest() + random.nextInt(1, 4);
    RandomRows added = RandomRows.of(random, random.nextInt(8), nextRowId, random.nextBoolean());
    nextRowId += added.ids().length;
    RandomRows deleted = concat(List.of(rowsAt(latest()), added)).only(_ -> random.nextInt(6) == 0);
    timelines = timelines.advancedTo(version);
    changes.add(new Change(latest(), version, timelines.timelineOf(version), added, deleted));
    return changes.getLast();
  }

  /** Forgets the last changes, as a catalog does that comes back from old disks. */
  void goBack(int count) {
    changes.subList(Math.max(0, changes.size() - count), changes.size()).clear();
    timelines = timelines.forkedAt(latest() + 1, random.nextLong());
  }

  RandomRows rowsAt(long version) {
    RandomRows added = addedUpTo(version);
    Set<Long> deleted = new HashSet<>();
    upTo(version).forEach(change -> Arrays.stream(change.deleted().ids()).forEach(deleted::add));
    return added.only(row -> !deleted.contains(added.ids()[row]));
  }

  RandomRows addedUpTo(long version) {
    return concat(upTo(version).stream().map(Change::added).toList());
  }

  private List<Change> upTo(long version) {
    return changes.stream().filter(change -> change.version() <= version).toList();
  }

  static List<Long> idsPresentIn(RandomRows rows, KeyRanges keys) {
    return IntStream.range(0, rows.ids().length)
        .filter(row -> rows.presences().get(row).isIn(keys))
        .mapToObj(row -> rows.ids()[row])
        .toList();
  }

  private static RandomRows concat(List<RandomRows> parts) {
    List<Object[]> values = parts.stream().flatMap(part -> part.values().stream()).toList();
    List<Presence> presences = parts.stream().flatMap(part -> part.presences().stream()).toList();
    long[] ids = parts.stream().flatMapToLong(part -> Arrays.stream(part.ids())).toArray();
    return new RandomRows(values, ids, presences);
  }
}
