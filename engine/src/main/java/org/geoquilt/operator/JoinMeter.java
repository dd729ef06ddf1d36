package org.geoquilt.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.plan.Join;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.NearestSearch;

/**
 * Counts the rows and the time of one join in one task, if its query is under EXPLAIN ANALYZE. The
 * counts travel with the task's others, under a <em>name</em> that the gateway can make from its
 * own plan too. So a name has nothing that changes when a stage is adapted.
 */
public final class JoinMeter {
  /** It stands between a join's name and what is counted. */
  private static final char SEPARATOR = '\n';

  private static final String ROWS_IN = "rows in";
  private static final String ROWS_OUT = "rows out";
  private static final String NANOS = "nanoseconds";

  private final TaskContext context;

  /** Null if nothing is counted. */
  private final String name;

  /** The time that the join has waited for its inputs. */
  private long inputNanos;

  public JoinMeter(Supplier<String> name, TaskContext context) {
    this.context = context;
    this.name = context.isProfiled() ? name.get() : null;
  }

  public static String nameOf(JoinEdge edge) {
    Object side =
        switch (edge.side()) {
          case JoinSide.IndexedSide table -> table.scan();
          case JoinSide.BroadcastSide rows -> List.of(rows.operand(), rows.outputs());
        };
    String title = "spatial join on " + edge.predicate().test().function();
    return name(title, List.of(edge.kind(), edge.predicate(), side));
  }

  public static String nameOf(NearestSearch search) {
    return "nearest " + nameOf(search.edge());
  }

  public static String nameOf(Join join) {
    return name("hash join", List.of(join.kind(), join.condition(), join.types()));
  }

  /** Only the text of a plan's parts is the same in every process. */
  private static String name(String title, Object parts) {
    return title + " #" + Integer.toHexString(parts.toString().hashCode());
  }

  /** Counts rows of the first input that were joined by some method. */
  public void count(String method, long rows) {
    context.count(method, rows);
    add(method, rows);
  }

  private void add(String what, long amount) {
    if (name != null) {
      context.count(name + SEPARATOR + what, amount);
    }
  }

  public BatchSource firstInput(BatchSource rows) {
    return input(rows, ROWS_IN);
  }

  /** For the rows that a join reads whole and holds. */
  public BatchSource secondInput(BatchSource rows) {
    return input(rows, "rows of the second input");
  }

  private BatchSource input(BatchSource rows, String what) {
    return metered(rows, what, (nanos, _) -> inputNanos += nanos);
  }

  /** The join's time is that of its output, less that of its inputs. */
  public BatchSource output(BatchSource rows) {
    return metered(rows, ROWS_OUT, (nanos, ofInputs) -> add(NANOS, nanos - ofInputs));
  }

  private interface Timer {
    void took(long nanos, long ofInputs);
  }

  private BatchSource metered(BatchSource rows, String what, Timer timer) {
    if (name == null) {
      return rows;
    }
    return new BatchSource() {
      @Override
      public Batch next() {
        long inputsBefore = inputNanos;
        long started = System.nanoTime();
        Batch batch = rows.next();
        timer.took(System.nanoTime() - started, inputNanos - inputsBefore);
        add(what, batch == null ? 0 : batch.size());
        return batch;
      }

      @Override
      public void close() {
        rows.close();
      }
    };
  }

  /** Whether one of a query's counts is that of a single join. */
  public static boolean isOfOneJoin(String counted) {
    return counted.indexOf(SEPARATOR) >= 0;
  }

  /** Returns a line for each join among a query's counts, by its name. */
  public static Map<String, String> describe(Map<String, Long> counts) {
    Map<String, Map<String, Long>> byJoin = new TreeMap<>();
    counts.forEach(
        (counted, amount) -> {
          int end = counted.indexOf(SEPARATOR);
          if (end >= 0) {
            byJoin
                .computeIfAbsent(counted.substring(0, end), _ -> new TreeMap<>())
                .put(counted.substring(end + 1), amount);
          }
        });
    Map<String, String> lines = new TreeMap<>();
    byJoin.forEach((join, own) -> lines.put(join, line(own)));
    return lines;
  }

  private static String line(Map<String, Long> counts) {
    List<String> parts = new ArrayList<>();
    parts.add(
        String.format(
            Locale.ROOT,
            "%d rows in, %d rows out, %.1f ms",
            counts.getOrDefault(ROWS_IN, 0L),
            counts.getOrDefault(ROWS_OUT, 0L),
            counts.getOrDefault(NANOS, 0L) / 1e6));
    counts.forEach(
        (what, amount) -> {
          if (!List.of(ROWS_IN, ROWS_OUT, NANOS).contains(what)) {
            parts.add(what + " " + amount);
          }
        });
    return String.join("; ", parts);
  }
}
