package org.geoquilt.metadata.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.geoquilt.catalog.History;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.metadata.zookeeper.MemoryStore;
import org.geoquilt.metadata.zookeeper.TransactionClock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks that a time or a number means the version that it meant, or is refused. The store's clock
 * is years from the writers', so their stamps can have no part in a right answer.
 */
class RandomTimesTest {
  private Instant now = Instant.parse("2040-01-01T00:00:00Z");
  private Duration error = Duration.ZERO;
  private long headMicros;

  /** Whether the store is a plain ZooKeeper, whose times are its clock's milliseconds. */
  private boolean isExternal;

  private final TransactionClock clock =
      new TransactionClock(
          new TransactionClock.Dating(
              () -> now.plus(error),
              () -> true,
              _ -> true,
              CatalogEntries.HEAD,
              CommitTimes.BARRIER),
          () -> headMicros,
          0);
  private final MemoryStore store = new MemoryStore(Map.of(), this::tick);
  private final Catalog catalog = new Catalog(store.connect());
  private final CommitTimes times = new CommitTimes(new CatalogEntries(store.connect()), 1000, 7);

  /** The latest version at some true times. */
  private final TreeMap<Instant, Long> moments = new TreeMap<>();

  private long tick(String path) {
    now = now.plusNanos(50_000);
    if (isExternal) {
      return now.plus(error).toEpochMilli();
    }
    long micros = clock.next(path);
    headMicros = path.equals(CatalogEntries.HEAD) ? micros : headMicros;
    return micros;
  }

  @BeforeEach
  void create() {
    catalog.create();
    commit();
  }

  private long commit() {
    try (Lease lease = catalog.openWrite()) {
      History history = History.NONE.withRetention(Duration.ofDays(1), 0);
      return catalog
          .update(
              lease,
              head -> new CatalogChange(head.withVersion(head.version() + 1).withHistory(history)))
          .version();
    }
  }

  /** Commits, pauses and archives at random, and returns the moments in between. */
  private List<Instant> run(int steps, Random random) {
    List<Instant> added = new ArrayList<>();
    for (int step = 0; step < steps; step++) {
      commit();
      now = now.plusMillis(random.nextInt(1, 500));
      added.add(now);
      moments.put(now, catalog.latest().version());
      now = now.plusMillis(random.nextInt(1, 500));
      if (random.nextInt(4) == 0) {
        Snapshot latest = catalog.latest();
        times.archive(latest.version(), latest.history());
        catalog.trimVersions(0);
      }
    }
    return added;
  }

  private Optional<Long> resolve(Instant time) {
    times.invalidateCache();
    try {
      return times.versionAt(time, catalog.latest());
    } catch (SqlException refusal) {
      assertThat(refusal.state()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
      return Optional.empty();
    }
  }

  private void requireKnown(List<Instant> some) {
    some.forEach(time -> assertThat(resolve(time)).as("%s", time).contains(moments.get(time)));
  }

  @Test
  void testResolvedTimeStaysThoughTheClockStepsBack() {
    Random random = new Random(1);
    for (int step = 0; step < 300; step++) {
      error = Duration.ofMillis(-random.nextInt(3));
      Instant time = now.plus(error);
      moments.put(time, resolve(time).orElseThrow());
      error = Duration.ofMillis(-random.nextInt(4000));
      commit();
      now = now.plusSeconds(1);
    }
    requireKnown(List.copyOf(moments.keySet()));
  }

  /** All clocks jump for a few commits, and come back. */
  @ParameterizedTest
  @ValueSource(longs = {20, -20, 600, -600, 2_592_000, -2_592_000, 34_560_000})
  void testTimesAroundAJumpOfAllClocksAreRightOrRefused(long seconds) {
    Random random = new Random(seconds);
    List<Instant> before = run(60, random);
    error = Duration.ofSeconds(seconds);
    run(random.nextInt(1, 5), random);
    error = Duration.ZERO;
    assertThat(times.isAheadOfClocks(catalog.latest(), now)).isEqualTo(seconds > 0);
    List<Instant> after = run(60, random);

    List<Instant> known = new ArrayList<>(before.subList(0, 59));
    known.addAll(after);
    Instant jumped = before.getLast();
    assertThat(known.stream().filter(time -> resolve(time).isEmpty()))
        .as("only times that the clocks showed twice, after a short setback, are unknown")
        .allMatch(
            time ->
                Math.abs(seconds) < 3600
                    && Duration.between(jumped, time).abs().toSeconds() < Math.abs(seconds) + 5);
    known.forEach(
        time -> resolve(time).ifPresent(found -> assertThat(found).isEqualTo(moments.get(time))));
  }

  /** All clocks go back for good, by less than the last commit's age or by more. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void testResolvedTimeIsRefusedRatherThanChangedByASetback(long seed) {
    Random random = new Random(seed);
    for (int step = 0; step < 400; step++) {
      switch (random.nextInt(20)) {
        case 0 -> error = error.minusSeconds(random.nextInt(1, 60));
        case 1, 2, 3 -> commit();
        case 4 -> times.archive(catalog.latest().version(), catalog.latest().history());
        default -> {
          Instant time = now.plus(error);
          resolve(time).ifPresent(version -> moments.put(time, version));
        }
      }
      now = now.plusMillis(random.nextInt(1, 8000));
    }
    now = now.plus(Duration.ofHours(1));
    assertThat(moments).hasSizeGreaterThan(50);
    moments.forEach(
        (time, version) ->
            resolve(time).ifPresent(found -> assertThat(found).as("%s", time).isEqualTo(version)));
  }

  /** Leaders whose clocks differ take turns, and nothing makes their times rise. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void testResolvedTimeIsRefusedRatherThanChangedByAnExternalStore(long seed) {
    Random random = new Random(seed);
    isExternal = true;
    int mostSkew = seed % 2 == 0 ? 4000 : 60_000;
    for (int step = 0; step < 300; step++) {
      switch (random.nextInt(20)) {
        case 0, 1 -> error = Duration.ofMillis(-random.nextInt(mostSkew));
        case 2, 3, 4, 5, 6 -> commit();
        case 7 -> times.archive(catalog.latest().version(), catalog.latest().history());
        default -> {
          Instant time = now.plus(error).minusMillis(random.nextInt(1, 2000));
          resolve(time).ifPresent(version -> moments.put(time, version));
        }
      }
      now = now.plusMillis(random.nextInt(1, 1000));
    }
    now = now.plus(Duration.ofHours(1));
    assertThat(moments).hasSizeGreaterThan(20);
    moments.forEach(
        (time, version) ->
            resolve(time).ifPresent(found -> assertThat(found).as("%s", time).isEqualTo(version)));
    error = Duration.ZERO;
    requireKnown(run(10, random));
  }

  @Test
  void testNumbersAndTimesOfALostHistoryAreRefused() {
    Random random = new Random(1);
    List<Instant> kept = run(20, random);
    long fork = catalog.latest().version();
    catalog.acceptLoss();
    long meanwhile = commit();
    catalog.leaps().makePlanned();
    catalog.leaps().makePlanned();
    long landed = catalog.latest().version();
    List<Instant> later = run(20, random);

    assertThat(resolve(kept.removeLast())).isEmpty();
    requireKnown(kept);
    requireKnown(later);
    VersionLeaps leaps = catalog.leaps();
    long head = catalog.latest().version();
    for (long number : List.of(fork, meanwhile, fork + 1_000_000_000, landed - 1, landed, head)) {
      assertThat(catchThrowable(() -> leaps.requireOwn(number, head)) == null)
          .isEqualTo(number == fork || number >= landed);
    }
    assertThat(leaps.between(fork, landed + 1)).containsExactly(meanwhile, landed, landed + 1);
    assertThat(leaps.distance(fork, head)).isEqualTo(22);
    assertThat(leaps.stepBack(head, 22)).isEqualTo(fork);
  }

  @Test
  void testRestoreKeepsTheClustersOwnTimes() {
    Random random = new Random(1);
    run(5, random);
    catalog.leaps().leapBeyond(1L << 50);
    run(5, random);
    assertThat(catalog.latest().version()).isGreaterThan(1L << 50);
    requireKnown(List.copyOf(moments.keySet()));
  }
}
