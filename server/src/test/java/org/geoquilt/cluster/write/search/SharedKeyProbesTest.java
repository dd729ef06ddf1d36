package org.geoquilt.cluster.write.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.tiling.Layout;
import org.junit.jupiter.api.Test;

class SharedKeyProbesTest {
  private static final UniqueKey KEY =
      new UniqueKey("key", List.of("id"), List.of(0), List.of(Type.BIGINT));

  /** Each value is stored from the version of its own number on, if that is a multiple of 100. */
  @Test
  void testSharesQueriesAndNeverMissesStoredKey() {
    SharedKeyProbes probes = new SharedKeyProbes();
    AtomicInteger queries = new AtomicInteger();
    Set<Long> absent = ConcurrentHashMap.newKeySet();
    BiPredicate<Batch, Snapshot> findsAny =
        (values, snapshot) -> {
          Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
          if (queries.incrementAndGet() % 7 == 0) {
            throw new SqlException(SqlState.QUERY_CANCELED, "cancelled");
          }
          return IntStream.range(0, values.size())
              .mapToLong(row -> (Long) values.column(0).get(row))
              .anyMatch(id -> id % 100 == 0 && id <= snapshot.version());
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(16)) {
      LongStream.range(0, 3000)
          .forEach(
              id -> {
                Batch value = new Batch(1, List.of(Vector.of(Type.BIGINT, id)));
                Snapshot snapshot = new Snapshot(id, List.of(), Layout.UNPLACED);
                var _ =
                    threads.submit(
                        () ->
                            probes.areAbsent(1, KEY, value, snapshot, findsAny) && absent.add(id));
              });
    }
    assertThat(absent).isNotEmpty().noneMatch(id -> id % 100 == 0);
    assertThat(queries.get()).isLessThan(1500);
  }
}
