package org.geoquilt.session.state;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.util.concurrent.AtomicLongMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.geoquilt.cluster.write.load.LoadMemory;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Values;
import org.geoquilt.runtime.HeapGuard;
import org.geoquilt.sql.decorrelation.ExpressionExtractor;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;

/**
 * Memory accounting: what one session makes the gateway keep between statements, or while it waits
 * for its client to send or to read. All the sessions of a user share one limit, so that user runs
 * out and nobody else. Several such users would fill the heap, so they share a second one.
 */
public final class SessionMemory implements AutoCloseable {
  private static final long BYTES_OF_A_USER = Runtime.getRuntime().maxMemory() / 4;
  private static final long BYTES_OF_ALL = Runtime.getRuntime().maxMemory() / 8 * 5;

  /** Beyond that, a user may still keep so many, until all together keep the second number. */
  private static final long ASSURED_BYTES = BYTES_OF_A_USER / 16;

  private static final long BYTES_WITH_RESERVE = Runtime.getRuntime().maxMemory() / 4 * 3;

  /** The users who can log in have equal shares of so many more, whatever the others do. */
  private static final long GUARANTEED_BYTES = Runtime.getRuntime().maxMemory() / 8;

  /** No more users than connections can be present at once. */
  private static final int MOST_USERS = 2048;

  /** Besides its text: the objects of a token, and those of anything else that is kept. */
  private static final long TOKEN_BYTES = 80;

  private static final long KEEPING_BYTES = 256;

  /** Fewer are not counted batch by batch, so a result that is left open counts as so many. */
  private static final long UNCOUNTED_ROWS_BYTES = 64 << 10;

  /** Of the one row that is being written. */
  private static final long PRINTED_COPIES = 2;

  /** For the whole process, as the heap is. */
  private static final AtomicLongMap<String> USED = AtomicLongMap.create();

  /** The part of that which open loads keep. They spill once it is half of a user's limit. */
  private static final AtomicLongMap<String> OF_LOADS = AtomicLongMap.create();

  private final String user;
  private final BooleanSupplier heapHasRoom;
  private final IdentityHashMap<Object, Long> kept = new IdentityHashMap<>();

  /** The bytes that this user may keep in any case. */
  private final long guaranteed;

  /** Takes the number of users who can log in. */
  public SessionMemory(String user, long users) {
    this(user, users, HeapGuard::hasAmpleRoom);
  }

  @VisibleForTesting
  public SessionMemory(String user) {
    this(user, MOST_USERS);
  }

  @VisibleForTesting
  SessionMemory(String user, BooleanSupplier heapHasRoom) {
    this(user, MOST_USERS, heapHasRoom);
  }

  private SessionMemory(String user, long users, BooleanSupplier heapHasRoom) {
    guaranteed = Math.min(ASSURED_BYTES, GUARANTEED_BYTES / Math.clamp(users, 1, MOST_USERS));
    this.user = user;
    this.heapHasRoom = heapHasRoom;
  }

  /** Counts the bytes until the thing is released. Throws 53200 if they are too many. */
  public void keep(Object thing, long bytes) {
    count(thing, bytes + KEEPING_BYTES);
  }

  /** Counts so many in place of what the thing had. If it throws, that stays. */
  public void resize(Object thing, long bytes) {
    count(thing, bytes - bytesOf(thing));
  }

  /** The same for what can be done without. It may grow only while the user keeps little. */
  public boolean resizeIfAmple(Object thing, long bytes) {
    long more = bytes - bytesOf(thing);
    if (more > 0 && !isAmpleWith(more)) {
      return false;
    }
    USED.addAndGet(user, more);
    kept.put(thing, bytes);
    return true;
  }

  /** Whether the user keeps so little that there is room for what can be done without. */
  public boolean isAmple() {
    return isAmpleWith(0);
  }

  /** Loads have their own half of the limit, or a large one would cost itself its read-ahead. */
  private boolean isAmpleWith(long more) {
    long used = USED.get(user);
    long limit = limit(used);
    return used + more - Math.min(OF_LOADS.get(user), limit / 2) <= limit / 4;
  }

  /** Returns the account of a new load, which must be resized to 0 when the load ends. */
  public LoadMemory openLoad() {
    return new LoadMemory() {
      @Override
      public boolean isScarce() {
        return OF_LOADS.get(user) > limit(USED.get(user)) / 2;
      }

      @Override
      public void resize(long bytes) {
        long more = bytes - bytesOf(this);
        SessionMemory.this.resize(this, bytes);
        OF_LOADS.addAndGet(user, more);
        if (bytes == 0) {
          release(this);
        }
      }
    };
  }

  public long bytesOf(Object thing) {
    return kept.getOrDefault(thing, 0L);
  }

  /** Counts a result that its client has left half read, and what its query holds meanwhile. */
  public void keepSuspended(Object result, long queryBytes) {
    resize(result, UNCOUNTED_ROWS_BYTES + Math.min(BYTES_OF_A_USER / 4, queryBytes));
  }

  private void count(Object thing, long counted) {
    long used = USED.addAndGet(user, counted);
    if (counted > 0 && used > guaranteed && (used > limit(used) || crowdsOthersOut(used))) {
      USED.addAndGet(user, -counted);
      throw new SqlException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the messages, prepared statements, cursors, savepoints, open loads and rows in transit of \"%s\" would take more than %d MiB of this gateway"
              .formatted(user, Math.min(used - 1, limit(used - counted)) >> 20),
          "Close some, use fewer connections at once, or send large values by COPY.",
          null);
    }
    kept.merge(thing, counted, Long::sum);
  }

  /**
   * The counts are estimates, and the gateway's own needs take much of a small heap. So once all
   * users together keep more than one may, a large user grows only while room is really left.
   */
  private boolean crowdsOthersOut(long used) {
    return used > ASSURED_BYTES
        && USED.sum() - ASSURED_BYTES > BYTES_OF_A_USER
        && !heapHasRoom.getAsBoolean();
  }

  /** Of a user who has so many bytes now. */
  private long limit(long used) {
    long others = USED.sum() - used;
    long assured = Math.clamp(BYTES_WITH_RESERVE - others, guaranteed, ASSURED_BYTES);
    return Math.clamp(BYTES_OF_ALL - others, assured, BYTES_OF_A_USER);
  }

  /**
   * Counts data on its way to or from the client, in place of what the thing had. However large it
   * is, it fits if the user keeps little else.
   */
  public void keepInPassing(Object thing, long bytes) {
    release(thing);
    keep(thing, Math.min(BYTES_OF_A_USER / 2, bytes));
  }

  /**
   * Counts the rows that a result has ready for its client, in place of its last. A client need not
   * read them.
   *
   * @param rows null after the last
   */
  public void keepUnread(Object result, Batch rows) {
    release(result);
    if (rows != null && rows.size() > 0) {
      long bytes = HeapSize.retainedBy(rows);
      if (bytes > UNCOUNTED_ROWS_BYTES) {
        keepInPassing(result, bytes + PRINTED_COPIES * bytes / rows.size());
      }
    }
  }

  /** Rows that are all made already. They count until their source is closed. */
  public BatchSource holding(List<Batch> rows) {
    BatchSource all = BatchSource.of(rows);
    keepInPassing(all, rows.stream().mapToLong(HeapSize::retainedBy).sum());
    return new BatchSource() {
      @Override
      public Batch next() {
        return all.next();
      }

      @Override
      public void close() {
        release(all);
      }
    };
  }

  /** Of so many words, values or columns, besides their text. */
  public static long ofItems(long count) {
    return TOKEN_BYTES * count;
  }

  /** What a text takes once it is parsed. An argument of a CALL may be parsed too. */
  public static long sizeOf(String sql, boolean conformingStrings) {
    List<Token> tokens = Lexer.tokens(sql, conformingStrings);
    boolean calls =
        tokens.stream()
            .dropWhile(token -> token.is(";"))
            .limit(1)
            .anyMatch(token -> token.is("call"));
    return sizeOf(tokens) + (calls ? tokens.stream().mapToLong(SessionMemory::sizeAsSql).sum() : 0);
  }

  public static long sizeOf(List<Token> tokens) {
    return tokens.stream().mapToLong(token -> TOKEN_BYTES + token.text().length()).sum();
  }

  private static long sizeAsSql(Token argument) {
    try {
      return argument.kind() == Token.Kind.STRING ? sizeOf(Lexer.tokens(argument.text())) : 0;
    } catch (SqlException notSql) {
      return 0;
    }
  }

  /** Counts the plan of an open query, with its folded constants and the rows that it holds. */
  public void keepPlan(Object query, Plan plan) {
    keepInPassing(
        query,
        operatorBytes(plan)
            + ExpressionExtractor.expressions(plan)
                .flatMap(ExpressionExtractor::parts)
                .mapToLong(SessionMemory::partBytes)
                .sum());
  }

  private static long operatorBytes(Plan plan) {
    return KEEPING_BYTES
        + (plan instanceof Values values ? HeapSize.retainedBy(values.rows()) : 0)
        + (plan instanceof Scan scan ? ofItems(scan.types().size()) : 0)
        + plan.inputs().stream().mapToLong(SessionMemory::operatorBytes).sum();
  }

  public static long partBytes(Expr part) {
    return TOKEN_BYTES
        + (part instanceof Expr.Constant given ? HeapSize.ofValue(given.value()) : 0);
  }

  @VisibleForTesting
  static long usedBy(String user) {
    return USED.get(user);
  }

  /** It does nothing for null, or for a thing that is not kept. */
  public void release(Object thing) {
    Long counted = kept.remove(thing);
    if (counted != null) {
      USED.addAndGet(user, -counted);
    }
  }

  @Override
  public void close() {
    List.copyOf(kept.keySet()).forEach(this::release);
    USED.removeIfZero(user);
    OF_LOADS.removeIfZero(user);
  }
}
