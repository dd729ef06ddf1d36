package org.geoquilt.cluster.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.geoquilt.cluster.worker.FairQueue.HEAD_START;
import static org.geoquilt.cluster.worker.FairQueue.NOTICEABLE_WAIT;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.geoquilt.operator.memory.MemoryBudget;
import org.junit.jupiter.api.Test;

/** One simulated core, which runs what the queue says a millisecond at a time. */
class FairQueueTest {
  private static final long MILLI = 1_000_000;
  private static final int ENDLESS = Integer.MAX_VALUE;

  private final MemoryBudget memory = MemoryBudget.ofNode(1 << 20, Path.of("unused"));
  private FairQueue<Job> queue = new FairQueue<>(1, memory);
  private FairQueue.Entry<Job> running;
  private long now;
  private long queries;

  private final class Job {
    final long arrived = now;
    final int millis;
    int had;
    long reserved;
    long allocatedEachMilli;
    Runnable then = () -> {};

    Job(int millis) {
      this.millis = millis;
    }
  }

  private Job submit(String user, int millis, boolean narrow, long queryCpuNanos) {
    Job job = new Job(millis);
    TaskClaim claim =
        new TaskClaim(user, ++queries, 0, queryCpuNanos, narrow, 0, () -> job.reserved);
    return queue.enter(job, claim, now++) == null ? null : job;
  }

  private Job submit(String user, int millis) {
    return submit(user, millis, false, 0);
  }

  private Job ask(String user, int millis) {
    Job job = new Job(millis);
    var _ = queue.enter(job, new TaskClaim(user, ++queries, 0, 0, false, 1, () -> 0), now++);
    return job;
  }

  private void run(int millis) {
    for (int step = 0; step < millis; step++) {
      running = running == null ? queue.poll(now) : running;
      now += MILLI;
      if (running != null) {
        queue.charge(running, MILLI, MILLI, now);
        if (++running.task.had == running.task.millis) {
          queue.leave(running);
          running.task.then.run();
          running = null;
        } else if (queue.isDue(running)) {
          running.greedyBytes = running.task.had * running.task.allocatedEachMilli;
          running.hungry = running.greedyBytes > 0;
          queue.add(running);
          running = null;
        }
      }
    }
  }

  private int millisUntilDone(Job job) {
    while (job.had < job.millis) {
      run(1);
    }
    return (int) ((now - job.arrived) / MILLI);
  }

  /** An analyst who sends one query after another. */
  private void loop(String user, IntFunction<Integer> cost, boolean narrow, List<Long> waits) {
    Job job = submit(user, cost.apply(waits.size()), narrow, 0);
    job.then =
        () -> {
          waits.add((now - job.arrived) / MILLI);
          loop(user, cost, narrow, waits);
        };
  }

  @Test
  void aSmallTaskPassesOnlyOnceItHasWaited() {
    Job older = submit("a", 20);
    run(3);
    Job small = submit("a", 1);
    run(5);
    assertThat(small.had).isZero();
    now += NOTICEABLE_WAIT;
    run(1);
    assertThat(small.had).isOne();
    assertThat(older.had).isEqualTo(8);
  }

  @Test
  void aTurnCountsTheTimeForWhichATaskStoppedTheNode() {
    IntStream.range(0, 20).forEach(_ -> submit("greedy", 1));
    Job other = submit("other", 1);
    FairQueue.Entry<Job> collecting = queue.poll(now);
    now += 500 * MILLI;
    queue.charge(collecting, 500 * MILLI, MILLI, now);
    queue.leave(collecting);
    assertThat(queue.poll(now).task).isSameAs(other);
  }

  @Test
  void aNarrowQueryStaysSmallForLonger() {
    submit("a", 100);
    run(10);
    Job wide = submit("a", 10);
    Job narrow = submit("a", 10, true, 0);
    now += NOTICEABLE_WAIT;
    run(20);
    assertThat(wide.had).isBetween(2, 9);
    assertThat(narrow.had).isEqualTo(10);
  }

  @Test
  void testWindowPassesQueuedWideQueries() {
    IntStream.range(0, 30).forEach(_ -> submit("a", 5));
    run(10);
    assertThat(millisUntilDone(submit("a", 3, true, 0))).isLessThanOrEqualTo(4);
  }

  @Test
  void testHeavyWindowPassesOverdueWideQueries() {
    IntStream.range(0, 200).forEach(_ -> submit("a", 5));
    run(300);
    assertThat(millisUntilDone(submit("a", 20, true, 0))).isLessThanOrEqualTo(21);
  }

  @Test
  void testOverloadLeavesFewTasksHalfDoneAndQuestionsStillPass() {
    List<Job> jobs = IntStream.range(0, 100).mapToObj(_ -> submit("a", 10)).toList();
    now += NOTICEABLE_WAIT;
    run(100);
    assertThat(jobs)
        .filteredOn(job -> job.had > 0 && job.had < job.millis)
        .hasSizeLessThanOrEqualTo(8);
    Job question = new Job(1);
    queue.enter(question, new TaskClaim("a", 0, now, 0, false, 1, () -> 0), now);
    run(2);
    assertThat(question.had).isOne();
  }

  /** The asker's worker is not behind, so it asks for a younger query than any that waits here. */
  @Test
  void testSmallQuestionPassesItsUsersBacklogButNoOtherUser() {
    IntStream.range(0, 200).forEach(_ -> submit("a", 5));
    now += 10 * NOTICEABLE_WAIT;
    run(20);
    Job question = ask("a", 1);
    assertThat(millisUntilDone(question)).isOne();

    IntStream.range(0, 2000).forEach(_ -> ask("a", 1));
    assertThat(millisUntilDone(submit("b", 1))).isLessThan(300);
  }

  @Test
  void testCheapQueryPassesADearOneThatIsNotYetLong() {
    submit("a", 190);
    run(60);
    assertThat(millisUntilDone(submit("a", 10))).isLessThanOrEqualTo(11);
  }

  @Test
  void testWindowsLeaveWideQueriesHalfTheTime() {
    Job wide = submit("a", 20);
    IntStream.range(0, 8).forEach(_ -> loop("a", _ -> 2, true, new ArrayList<>()));
    assertThat(millisUntilDone(wide)).isBetween(30, 42);
  }

  @Test
  void passingIsOnlyAHeadStart() {
    Job older = submit("a", 20);
    run(3);
    now += HEAD_START;
    submit("a", 10, true, 0);
    now += HEAD_START;
    run(17);
    assertThat(older.had).isEqualTo(20);
  }

  @Test
  void aQueryThatWasLongElsewhereGivesWayAtOnce() {
    submit("a", ENDLESS, true, FairQueue.MOST_LONG);
    assertThat(millisUntilDone(submit("a", 20))).isLessThanOrEqualTo(30);
  }

  @Test
  void longQueriesGetAQuarterAndUsersEqualPartsOfIt() {
    List<Job> many =
        IntStream.range(0, 100)
            .mapToObj(_ -> submit("a", ENDLESS, false, FairQueue.MOST_LONG))
            .toList();
    Job one = submit("b", ENDLESS, false, FairQueue.MOST_LONG);
    loop("c", _ -> 10, true, new ArrayList<>());
    run(80_000);
    assertThat(one.had).isBetween(9_800, 10_200);
    assertThat(many.stream().mapToInt(job -> job.had).sum()).isBetween(9_800, 10_200);
    assertThat(many).allMatch(job -> job.had > 0);
  }

  @Test
  void testNewLongQueriesDoNotStarveTheEldest() {
    loop("a", _ -> 3, false, new ArrayList<>());
    run(1000);
    assertThat(queue.longAfter()).isLessThan(50 * MILLI);
    Job eldest = submit("a", 4000, false, 4000 * MILLI);
    List<Long> newcomersWaits = new ArrayList<>();
    IntStream.range(0, 2).forEach(_ -> loop("a", _ -> 200, false, newcomersWaits));

    // A third of the long queries' quarter is a twelfth.
    assertThat(millisUntilDone(eldest)).isLessThan(13 * 4000);
    assertThat(newcomersWaits).isNotEmpty().allMatch(wait -> wait < 13 * 200);
  }

  @Test
  void testLaterLargeQueriesLeaveTheEldestItsThird() {
    loop("a", _ -> 3, false, new ArrayList<>());
    run(1000);
    Job eldest = submit("a", 4000);
    IntStream.range(0, 12).forEach(_ -> loop("a", _ -> 1500, false, new ArrayList<>()));

    assertThat(millisUntilDone(eldest)).isLessThan(13 * 4000);
  }

  @Test
  void testManySmallLongQueriesLeaveALargeOneTheReservedThird() {
    loop("a", _ -> 3, false, new ArrayList<>());
    run(1000);
    Job large = submit("a", 4000, false, 4000 * MILLI);
    IntStream.range(0, 6).forEach(_ -> loop("a", _ -> 100, false, new ArrayList<>()));

    assertThat(millisUntilDone(large)).isLessThan(13 * 4000);
  }

  @Test
  void testLargerNewcomersDoNotShutOutTheEldest() {
    Job eldest = submit("a", ENDLESS, false, FairQueue.MOST_LONG);
    eldest.reserved = 100_000;
    now += 20_000 * MILLI;
    submit("a", ENDLESS, false, 5 * FairQueue.MOST_LONG).reserved = 500_000;
    memory.reserve("both").resize(600_000);
    run(1000);
    assertThat(eldest.had).isGreaterThan(300);
  }

  @Test
  void noLoadOfOneUserHoldsUpAnother() {
    for (int cost : new int[] {1, 20, 200, 900, ENDLESS}) {
      for (boolean narrow : new boolean[] {false, true}) {
        queue = new FairQueue<>(1, memory);
        running = null;
        IntStream.range(0, 100).forEach(_ -> loop("a", _ -> cost, narrow, new ArrayList<>()));
        for (int round = 0; round < 20; round++) {
          run(997);
          assertThat(millisUntilDone(submit("b", 20))).isLessThan(350);
        }
      }
    }
  }

  @Test
  void fourHeavyAnalystsOfFortyLessThanDoubleTheWorstWaits() {
    long alone = p99(_ -> "a", 0);
    assertThat(p99(analyst -> "a" + analyst, 0)).isLessThan(alone * 11 / 10);
    assertThat(p99(_ -> "a", 4)).isLessThan(2 * alone);
    assertThat(p99(analyst -> "a" + analyst, 4)).isLessThan(2 * alone);
    assertThat(p99(analyst -> analyst < 4 ? "a" + analyst : "b", 4)).isLessThan(2 * alone);
  }

  private long p99(IntFunction<String> user, int heavy) {
    queue = new FairQueue<>(1, memory);
    running = null;
    Random random = new Random(1);
    int[] costs = {5, 5, 6, 6, 1, 13, 20, 16, 6, 32};
    List<Long> waits = new ArrayList<>();
    for (int analyst = 0; analyst < 40; analyst++) {
      if (analyst < heavy) {
        loop(user.apply(analyst), _ -> 100 << random.nextInt(6), false, new ArrayList<>());
      } else {
        loop(user.apply(analyst), _ -> costs[random.nextInt(costs.length)], false, waits);
      }
    }
    run(100_000);
    return waits.stream().sorted().toList().get(waits.size() * 99 / 100);
  }

  @Test
  void whenMemoryIsTightOnlyTheLargestQueryGrowsAndSmallOnesGoOn() {
    List<Job> jobs =
        IntStream.range(0, 3)
            .mapToObj(_ -> submit("a", ENDLESS, false, FairQueue.MOST_LONG))
            .toList();
    jobs.get(0).reserved = 100_000;
    jobs.get(1).reserved = 500_000;
    memory.reserve("both").resize(600_000);
    run(1000);
    assertThat(jobs.get(0).had).isZero();
    assertThat(jobs.get(1).had).isPositive();
    assertThat(jobs.get(2).had).isGreaterThan(300);
  }

  @Test
  void onlyAFewOfAUsersGreedyCallsGrowAtOnceAndOtherTasksGoOn() {
    List<Job> greedy =
        IntStream.range(0, 20).mapToObj(_ -> submit("a", 500, false, FairQueue.MOST_LONG)).toList();
    greedy.forEach(job -> job.allocatedEachMilli = 1);
    Job modest = submit("a", ENDLESS, false, FairQueue.MOST_LONG);
    run(600);
    assertThat(greedy).filteredOn(job -> job.had > 10).hasSize(FairQueue.MOST_GREEDY);
    assertThat(modest.had).isGreaterThan(100);
    greedy.forEach(this::millisUntilDone);
  }

  @Test
  void aUserWithManyHungryTasksStartsNoMoreUntilOneEnds() {
    queue = new FairQueue<>(1, memory, hungry -> hungry >= 3, ThreadLimit.ofProcess());
    List<Job> jobs = IntStream.range(0, 20).mapToObj(_ -> submit("a", 500)).toList();
    jobs.forEach(job -> job.allocatedEachMilli = 1);
    run(400);
    assertThat(jobs).filteredOn(job -> job.had > 0).hasSize(3);
    assertThat(millisUntilDone(submit("b", 1)) * MILLI).isLessThan(FairQueue.NOTICEABLE_WAIT);
    jobs.forEach(this::millisUntilDone);
  }

  @Test
  void onlyAUserWithManyTasksIsRefused() {
    IntStream.range(0, FairQueue.MAX_TASKS).forEach(_ -> submit("a", 1));
    assertThat(submit("a", 1)).isNull();
    assertThat(submit("b", 1)).isNotNull();
  }

  /** Or workers that are full of waiting tasks would refuse each other's questions for good. */
  @Test
  void aFullWorkerTakesABoundedNumberOfTheTasksThatOthersWaitFor() {
    IntStream.range(0, FairQueue.MAX_TASKS).forEach(_ -> submit("a", 1));
    for (int depth = 1; depth <= 3; depth++) {
      TaskClaim question = new TaskClaim("a", 1, 0, 0, false, depth, () -> 0);
      List<FairQueue.Entry<Job>> taken =
          IntStream.range(0, FairQueue.FEW_TASKS)
              .mapToObj(_ -> queue.enter(new Job(1), question, now))
              .toList();
      assertThat(taken).doesNotContainNull();
      assertThat(queue.enter(new Job(1), question, now)).isNull();
      queue.leave(taken.getFirst());
      assertThat(queue.enter(new Job(1), question, now)).isNotNull();
    }
    assertThat(submit("a", 1)).isNull();
  }

  @Test
  void atTheLimitOnThreadsOnlyAwaitedTasksBeginUntilTheOthersHaveLongBeenWaiting() {
    queue = new FairQueue<>(1, memory, _ -> false, new ThreadLimit(2));
    for (int waiting = 0; waiting < 2; waiting++) {
      submit("analyst", 2);
      queue.charge(queue.poll(now), MILLI, MILLI, now);
    }
    Job third = submit("another", 1);
    assertThat(queue.poll(now)).isNull();

    TaskClaim question = new TaskClaim("analyst", ++queries, 0, 0, false, 1, () -> 0);
    FairQueue.Entry<Job> awaited = queue.enter(new Job(1), question, now);
    assertThat(queue.poll(now)).isSameAs(awaited);
    queue.leave(awaited);
    assertThat(queue.poll(now)).isNull();
    assertThat(queue.poll(now + ThreadLimit.PATIENCE + 1).task).isSameAs(third);
  }

  @Test
  void aTaskThatWaitsForItsReaderKeepsNoOtherFromAThread() {
    queue = new FairQueue<>(1, memory, _ -> false, new ThreadLimit(1));
    submit("slow reader", 2);
    FairQueue.Entry<Job> streaming = queue.poll(now);
    queue.charge(streaming, MILLI, MILLI, now);
    queue.pace(streaming);
    queue.charge(streaming, MILLI, MILLI, now);
    Job next = submit("analyst", 1);
    assertThat(queue.poll(now).task).isSameAs(next);
  }
}
