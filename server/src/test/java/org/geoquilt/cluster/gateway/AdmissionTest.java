package org.geoquilt.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.dispatch.Dispatcher;
import org.geoquilt.cluster.dispatch.Principal;
import org.geoquilt.cluster.health.WorkerLoad;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdmissionTest {
  private Admission admission = new Admission(1);
  private final Dispatcher dispatcher =
      new Dispatcher("gateway", null, null, () -> WorkerLoad.NONE);
  private final AtomicLong now = new AtomicLong();
  private MemoryBudget memory;

  @BeforeEach
  void makeBudget(@TempDir Path directory) {
    memory = MemoryBudget.ofNode(1000, directory);
  }

  private GatewayScope query(String user) {
    Snapshot empty = new Snapshot(1, List.of(), Layout.UNPLACED);
    return new GatewayScope(
        dispatcher, admission, 1, new Principal(user), empty, memory.forQuery());
  }

  private GatewayScope running(String user) {
    GatewayScope query = query(user);
    query.awaitAdmission(false);
    return query;
  }

  private static Future<?> queued(GatewayScope query) {
    FutureTask<Void> entry = new FutureTask<>(() -> query.awaitAdmission(false), null);
    Thread thread = Thread.ofPlatform().daemon().start(entry);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      assertThat(entry).isNotDone();
      Thread.onSpinWait();
    }
    return entry;
  }

  @Test
  void aUsersQueriesTakeTurnsInOrderAndHoldUpNoOtherUserOrKind()
      throws ExecutionException, InterruptedException {
    GatewayScope first = running("ann");
    GatewayScope second = query("ann");
    Future<?> secondEntry = queued(second);
    Future<?> thirdEntry = queued(query("ann"));
    running("bob");
    query("ann").awaitAdmission(true);
    first.awaitAdmission(false);
    assertThat(first.isQueued()).isFalse();
    assertThat(second.isQueued()).isTrue();

    first.leaveAdmission();
    secondEntry.get();
    assertThat(thirdEntry).isNotDone();
    second.leaveAdmission();
    thirdEntry.get();
  }

  private void stopClock(int mostOfOneUser) {
    admission =
        new Admission(
            mostOfOneUser,
            new Ticker() {
              @Override
              public long read() {
                return now.get();
              }
            });
  }

  /** Stops the clock, and gives every place to one user. */
  private List<GatewayScope> fillPlaces(int mostOfOneUser) {
    stopClock(mostOfOneUser);
    return Stream.generate(() -> running("ann")).limit(AdmissionQueue.PLACES).toList();
  }

  /** Ends all but the fewest of a full set of places after long waits, and returns those few. */
  private List<GatewayScope> closePlaces(TimeLimits limits, Duration waitOnWorkers) {
    List<GatewayScope> all = fillPlaces(Admission.MOST_RUNNING);
    for (GatewayScope query : all.subList(Admission.LEAST_WIDE_PLACES, all.size())) {
      query.limitTime(limits);
      query.progress().noteQueued(waitOnWorkers.toNanos());
      query.leaveAdmission();
    }
    return all.subList(0, Admission.LEAST_WIDE_PLACES);
  }

  @Test
  void testOneUsersTimeoutsCloseNoPlacesOfAnother() throws InterruptedException {
    Duration timeout = Duration.ofMillis(400);
    closePlaces(new TimeLimits(timeout, TimeLimits.FOREVER), timeout);

    for (int place = Admission.LEAST_WIDE_PLACES; place < AdmissionQueue.PLACES; place++) {
      GatewayScope query = query("bob");
      Thread thread = Thread.ofPlatform().daemon().start(() -> query.awaitAdmission(false));
      while (!thread.join(Duration.ofMillis(1))) {
        assertThat(query.isQueued()).as("the query for place %d waits", place).isFalse();
      }
    }

    var _ = queued(query("bob"));
  }

  @Test
  void testLongQueuesOnWorkersClosePlacesAndShortOnesOpenThem()
      throws ExecutionException, InterruptedException {
    List<GatewayScope> few =
        closePlaces(TimeLimits.NONE, AdmissionQueue.LONG_QUEUE.multipliedBy(2));
    List<Future<?>> entries = List.of(queued(query("ann")), queued(query("ann")));

    few.getFirst().leaveAdmission();

    for (Future<?> entry : entries) {
      entry.get();
    }
  }

  @Test
  void testFreePlaceGoesToTheUserWithFewest() throws ExecutionException, InterruptedException {
    List<GatewayScope> ofAnn = fillPlaces(Admission.MOST_RUNNING);
    GatewayScope earlier = query("ann");
    Future<?> earlierEntry = queued(earlier);
    query("ann").awaitAdmission(true);
    running("bob");
    Future<?> laterEntry = queued(query("bob"));

    // Bob was let in beyond the limit, so two must leave before a place is free.
    ofAnn.subList(0, 2).forEach(GatewayScope::leaveAdmission);
    assertThat(earlier.isQueued()).isTrue();
    laterEntry.get();
    ofAnn.getLast().leaveAdmission();
    earlierEntry.get();
  }

  @Test
  void testQueriesThatAwaitNoWorkerFreeTheirPlaces()
      throws ExecutionException, InterruptedException {
    fillPlaces(Admission.MOST_RUNNING);
    Future<?> entry = queued(query("ann"));
    now.set(AdmissionQueue.PLACE_LEASE.toNanos() + 1);
    entry.get();
  }

  /** Lets one query run at a time, each for so long, while so many others stay queued. */
  private Deque<GatewayScope> overload(int queued, Duration each, Duration inAll)
      throws ExecutionException, InterruptedException {
    stopClock(1);
    GatewayScope current = running("ann");
    Deque<GatewayScope> waiting = new ArrayDeque<>();
    Deque<Future<?>> entries = new ArrayDeque<>();
    while (true) {
      while (waiting.size() < queued) {
        waiting.add(query("ann"));
        waiting.getLast().limitTime(new TimeLimits(TimeLimits.FOREVER, TimeLimits.FOREVER, true));
        entries.add(queued(waiting.getLast()));
      }
      if (now.get() >= inAll.toNanos()) {
        return waiting;
      }
      now.addAndGet(each.toNanos());
      current.leaveAdmission();
      current = waiting.remove();
      entries.remove().get();
    }
  }

  private static void assertRefused(GatewayScope query, String why) {
    FutureTask<Void> entry = new FutureTask<>(() -> query.awaitAdmission(false), null);
    Thread.ofPlatform().daemon().start(entry);
    assertThatThrownBy(() -> entry.get(1, TimeUnit.MINUTES)).hasMessageContaining(why);
  }

  private static void cancelAll(Collection<GatewayScope> queries) {
    queries.forEach(each -> each.cancel(new SqlException(SqlState.QUERY_CANCELED, "enough")));
  }

  @Test
  void testLastingOverloadIsRefusedAtTheDoor() throws ExecutionException, InterruptedException {
    Deque<GatewayScope> waiting = overload(12, Duration.ofSeconds(10), Duration.ofSeconds(170));

    assertRefused(query("ann"), "within 80000 ms");
    running("bob");
    waiting.add(hurried(Duration.ofHours(1), TimeLimits.FOREVER));
    var _ = queued(waiting.getLast());

    assertThat(waiting).allMatch(GatewayScope::isQueued);
    cancelAll(waiting);
  }

  @Test
  void testLastingOverloadRefusesAQueryThatWouldTimeOutInTheQueue()
      throws ExecutionException, InterruptedException {
    Deque<GatewayScope> waiting = overload(8, Duration.ofMillis(300), Duration.ofSeconds(11));

    assertRefused(hurried(Duration.ofSeconds(2), TimeLimits.FOREVER), "within 1000 ms");
    assertRefused(hurried(TimeLimits.FOREVER, Duration.ofSeconds(1)), "within 1000 ms");
    waiting.add(query("ann"));
    var _ = queued(waiting.getLast());
    cancelAll(waiting);
  }

  /** The door let it in by a good pace. It could start in time, and would be cancelled half way. */
  @Test
  void testLastingOverloadRefusesAQueuedQueryThatCouldNotEndInTime()
      throws ExecutionException, InterruptedException {
    Deque<GatewayScope> waiting = overload(2, Duration.ofMillis(200), Duration.ofSeconds(11));
    Future<?> entry = queued(hurried(Duration.ofSeconds(1), TimeLimits.FOREVER));

    now.addAndGet(Duration.ofMillis(600).toNanos());

    assertThatThrownBy(() -> entry.get(1, TimeUnit.MINUTES)).hasMessageContaining("within 500 ms");
    cancelAll(waiting);
  }

  @Test
  void testOverloadLastsThroughTheLullsBetweenWaves()
      throws ExecutionException, InterruptedException {
    stopClock(1);
    for (int wave = 0; wave < 11; wave++) {
      GatewayScope first = running("ann");
      GatewayScope second = query("ann");
      Future<?> entry = queued(second);
      first.leaveAdmission();
      entry.get();
      second.leaveAdmission();
      now.addAndGet(Duration.ofSeconds(1).toNanos());
    }
    running("ann");
    Future<?> entry = queued(hurried(Duration.ofSeconds(1), TimeLimits.FOREVER));

    now.addAndGet(Duration.ofMillis(600).toNanos());

    assertThatThrownBy(() -> entry.get(1, TimeUnit.MINUTES)).hasMessageContaining("within 500 ms");
  }

  /** A cluster that has just started is this slow for a while, and then a hundred times as fast. */
  @Test
  void testSlowStartRefusesNobody() throws ExecutionException, InterruptedException {
    Random random = new Random(76);
    for (int round = 0; round < 10; round++) {
      now.set(0);
      Deque<GatewayScope> waiting =
          overload(
              random.nextInt(10, 40),
              Duration.ofSeconds(random.nextInt(5, 30)),
              Duration.ofSeconds(random.nextInt(10, 130)));

      waiting.add(query("ann"));
      var _ = queued(waiting.getLast());

      cancelAll(waiting);
    }
  }

  @Test
  void testQueueThatHasNotMovedRefusesNobody() throws ExecutionException, InterruptedException {
    List<GatewayScope> running = fillPlaces(AdmissionQueue.PLACES);
    List<Future<?>> entries = new ArrayList<>();
    for (int waiting = 0; waiting < 20; waiting++) {
      entries.add(queued(query("ann")));
      now.addAndGet(Duration.ofSeconds(30).toNanos());
    }

    running.forEach(GatewayScope::leaveAdmission);

    for (Future<?> entry : entries) {
      entry.get();
    }
  }

  @Test
  void testShortQueueBehindManyRunningQueriesRefusesNobody()
      throws ExecutionException, InterruptedException {
    List<GatewayScope> running = fillPlaces(AdmissionQueue.PLACES);
    for (int waiting = 0; waiting < 4; waiting++) {
      var _ = queued(query("ann"));
    }
    now.set(Duration.ofMillis(7600).toNanos());

    Future<?> entry = queued(hurried(Duration.ofSeconds(15), TimeLimits.FOREVER));

    running.subList(0, 5).forEach(GatewayScope::leaveAdmission);
    entry.get();
  }

  private GatewayScope hurried(Duration answer, Duration turn) {
    GatewayScope query = query("ann");
    query.limitTime(new TimeLimits(answer, turn));
    return query;
  }

  @Test
  void testQueryLeavesTheQueueAtItsQueueTimeout() throws ExecutionException, InterruptedException {
    List<GatewayScope> running = fillPlaces(Admission.MOST_RUNNING);
    Future<?> patient = queued(query("ann"));
    Future<?> hurried = queued(hurried(TimeLimits.FOREVER, Duration.ofSeconds(1)));

    now.set(Duration.ofMillis(1001).toNanos());

    assertThatThrownBy(() -> hurried.get(1, TimeUnit.MINUTES))
        .hasMessageContaining("within 1000 ms");
    running.getFirst().leaveAdmission();
    patient.get();
  }

  @Test
  void testLaterRunOfAnExportIsNeverRefused() throws ExecutionException, InterruptedException {
    List<GatewayScope> running = fillPlaces(Admission.MOST_RUNNING);
    Future<?> patient = queued(query("ann"));
    now.set(Duration.ofSeconds(2).toNanos());
    GatewayScope run = query("ann");
    run.limitTime(new TimeLimits(TimeLimits.FOREVER, Duration.ofSeconds(1), true));
    Future<?> later = queued(run);

    now.set(Duration.ofSeconds(4).toNanos());

    running.forEach(GatewayScope::leaveAdmission);
    patient.get();
    later.get();
  }

  @Test
  void testQueuedQueryIsNotRefusedBeforeItsStatementTimeout()
      throws ExecutionException, InterruptedException {
    List<GatewayScope> running = new ArrayList<>();
    List<GatewayScope> earlier = fillPlaces(Admission.MOST_RUNNING);
    now.addAndGet(Duration.ofMillis(400).toNanos());
    for (GatewayScope query : earlier) {
      query.leaveAdmission();
      running.add(running("ann"));
    }
    Future<?> entry = queued(hurried(Duration.ofSeconds(1), TimeLimits.FOREVER));

    now.addAndGet(Duration.ofMillis(950).toNanos());

    assertStillWaits(entry);
    running.getFirst().leaveAdmission();
    entry.get();
  }

  @Test
  void testHurriedQueriesKeepTheWorkersQueuesShorter() {
    List<GatewayScope> few =
        closePlaces(
            new TimeLimits(TimeLimits.FOREVER, Duration.ofSeconds(1)),
            AdmissionQueue.LONG_QUEUE.dividedBy(2));

    var _ = queued(query("ann"));

    few.forEach(GatewayScope::leaveAdmission);
  }

  private static void assertStillWaits(Future<?> entry) {
    assertThatThrownBy(() -> entry.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
  }

  @Test
  void testAllOfAQueuedBurstIsAdmitted() throws ExecutionException, InterruptedException {
    List<GatewayScope> running = fillPlaces(AdmissionQueue.PLACES);
    List<Future<?>> entries =
        Stream.<Future<?>>generate(() -> queued(query("ann"))).limit(5).toList();
    now.set(AdmissionQueue.LONGEST_WAIT.toNanos() * 10);
    assertStillWaits(entries.getLast());
    running.forEach(GatewayScope::leaveAdmission);
    for (Future<?> entry : entries) {
      entry.get();
    }
  }

  @Test
  void testCursorThatQueuesAgainIsNotRefused() throws ExecutionException, InterruptedException {
    List<GatewayScope> running = fillPlaces(AdmissionQueue.PLACES);
    GatewayScope cursor = running.getFirst();
    cursor.leaveAdmission();
    running("ann");
    var _ = queued(query("ann"));
    now.set(AdmissionQueue.LONGEST_WAIT.toNanos() * 10);
    Future<?> entry = queued(cursor);
    running.subList(1, 3).forEach(GatewayScope::leaveAdmission);
    entry.get();
  }

  @Test
  void testWideQueryKeepsItsPlaceForANarrowStage() {
    GatewayScope first = running("ann");
    GatewayScope second = query("ann");
    var _ = queued(second);

    first.awaitAdmission(true);

    assertThat(second.isQueued()).isTrue();
    first.leaveAdmission();
  }

  @Test
  void aQueuedQueryCanBeCancelled() {
    GatewayScope first = running("ann");
    GatewayScope second = query("ann");
    Future<?> entry = queued(second);
    SqlException reason = new SqlException(SqlState.QUERY_CANCELED, "enough");
    second.cancel(reason);
    assertThatThrownBy(entry::get).hasCause(reason);

    first.leaveAdmission();
    running("ann");
  }

  @Test
  void aCursorThatIsLeftAloneGivesUpItsPlace() {
    running("ann").metered(() -> "its first rows");
    running("ann");
  }

  @Test
  void whileMemoryIsTightAUserWithManyLargeQueriesStartsNoMore()
      throws ExecutionException, InterruptedException {
    admission = new Admission(Admission.MOST_RUNNING);
    MemoryReservation last = null;
    for (int i = 0; i < 8; i++) {
      last = running("ann").memory().reserve("a test");
      last.resize(65);
    }
    Future<?> entry = queued(query("ann"));
    running("bob");
    last.close();
    entry.get();
  }
}
