package org.geoquilt.storage.layer;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.format.RandomRows;
import org.geoquilt.storage.write.TestSegments;

/**
 * The catalog of one table, and its rows at each version as plain lists: what layers must equal.
 */
final class TableHistory implements CatalogView {
  static final long STORAGE = 1;

  /** The table at one version of the catalog. */
  record State(long version, ChangeLog log, RandomRows rows) {}

  /** A load's part. */
  record Written(PartRef part, TestSegments segments) {}

  private final Random random;
  private final List<State> states = new ArrayList<>();
  private final List<Long> forks = new ArrayList<>();
  private long nextId = 2;
  private long nextRowId;

  TableHistory(Random random) {
    this.random = random;
    states.add(new State(0, ChangeLog.empty(STORAGE), concat()));
  }

  List<State> states() {
    return states;
  }

  State latest() {
    return states.getLast();
  }

  private State next(UnaryOperator<ChangeLog> change, RandomRows rows, long version) {
    ChangeLog log = change.apply(latest().log);
    states.add(
        new State(version, log.version() == version ? log.inTimeline(forks.size()) : log, rows));
    return latest();
  }

  private RandomRows newRows() {
    RandomRows added = RandomRows.of(random, random.nextInt(1, 8), nextRowId, random.nextBoolean());
    nextRowId += added.ids().length;
    return added;
  }

  private Written write(RandomRows rows, boolean tombstones) {
    long id = nextId++;
    return new Written(
        new PartRef(id, tombstones, KeyRanges.ALL),
        tombstones ? TestSegments.tombstones(id, rows.ids(), rows.presences()) : rows.part(id));
  }

  /** Adds some rows and deletes others. Versions have gaps, since other tables change too. */
  List<Written> commit() {
    RandomRows added = newRows();
    RandomRows all = concat(latest().rows, added);
    BitSet deleted = new BitSet();
    IntStream.range(0, all.ids().length).filter(_ -> random.nextInt(8) == 0).forEach(deleted::set);
    List<Written> parts = List.of(write(added, false), write(all.only(deleted::get), true));
    long version = latest().version + random.nextInt(1, 4);
    next(
        log -> log.with(version, Lists.transform(parts, Written::part), List.of()),
        all.only(row -> !deleted.get(row)),
        version);
    return parts;
  }

  /** Loads rows into another table, and appends that to this one. */
  Written append() {
    RandomRows added = newRows();
    Written written = write(added, false);
    long version = latest().version + 2;
    ChangeLog staging =
        ChangeLog.empty(nextId++)
            .with(version - 1, List.of(written.part), List.of())
            .inTimeline(forks.size());
    next(
        log -> log.with(version, List.of(), List.of(staging)),
        concat(latest().rows, added),
        version);
    return written;
  }

  /** Commits a load, and then a truncation that began before it. */
  Written truncateSparingALoad() {
    RandomRows added = newRows();
    Written written = write(added, false);
    long seen = latest().log.version();
    long version = latest().version + 1;
    next(
        log -> log.with(version, List.of(written.part), List.of()),
        concat(latest().rows, added),
        version);
    next(log -> log.after(seen), added, version + 1);
    return written;
  }

  void trim() {
    next(log -> log.trimmed(log.version()), latest().rows, latest().version + 1);
  }

  /** Forgets the last versions, as a catalog does that comes back from old disks. */
  void goBack(int count) {
    states.subList(Math.max(1, states.size() - count), states.size()).clear();
    forks.add(latest().version);
  }

  @Override
  public Timelines timelines(long version) {
    return new Timelines("catalog", forks, latest().version, List.of());
  }

  @Override
  public Optional<ChangeLog> changes(VersionSpan wanted, long snapshot) {
    return states.reversed().stream()
        .filter(state -> snapshot == 0 || state.version == snapshot)
        .map(State::log)
        .findFirst();
  }

  private static RandomRows concat(RandomRows... parts) {
    List<Object[]> values = Stream.of(parts).flatMap(part -> part.values().stream()).toList();
    List<Presence> presences = Stream.of(parts).flatMap(part -> part.presences().stream()).toList();
    long[] ids = Stream.of(parts).flatMapToLong(part -> Arrays.stream(part.ids())).toArray();
    return new RandomRows(values, ids, presences);
  }
}
