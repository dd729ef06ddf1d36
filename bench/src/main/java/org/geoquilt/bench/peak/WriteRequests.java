package org.geoquilt.bench.peak;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import java.sql.SQLException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasRow;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.Feed;
import org.geoquilt.bench.atlas.Sighting;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.mix.LateLoads;
import org.geoquilt.bench.peak.Arrivals.Arrival;
import org.geoquilt.bench.peak.RequestSource.Request;

/**
 * Sends the feed, the corrections and the late loads exactly once, as a careful client does: each
 * has a producer's numbered label, and is sent again under it while its outcome is unknown. A write
 * that is refused stays refused, except for a late load, since the next one's ids follow its own.
 */
final class WriteRequests {
  /** The label has committed, so an earlier attempt was stored. */
  private static final String ALREADY_COMMITTED = "23G01";

  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);
  private static final int MOST_DRAWS_OF_OLD_ROWS = 1000;

  /** The statements of one write. They are told whether an earlier attempt may have been stored. */
  private interface Statements {
    void sendTo(BenchClient client, boolean isInDoubt) throws SQLException;
  }

  /** A server that knows nothing of producers takes this for an ordinary label. */
  private record Label(String producer, long number) {
    String text() {
      return producer + ":" + number;
    }
  }

  private record Source(RequestClass kind, Function<Arrival, Request> requests)
      implements RequestSource {
    @Override
    public RequestClass classOf(Arrival arrival) {
      return kind;
    }

    @Override
    public Request prepare(Arrival arrival) {
      return requests.apply(arrival);
    }
  }

  private final Atlas atlas;
  private final Feed feed;
  private final WriteLog log;
  private final Findings findings;
  private final String labelPrefix =
      "producer:peak-" + UUID.randomUUID().toString().substring(0, 8) + "-";
  private final AtomicLong producers = new AtomicLong();

  /** The next labels of the producers that have no write under way. */
  private final Queue<Label> idle = new ConcurrentLinkedQueue<>();

  /** The ids of the acknowledged rows that may still be corrected, the newest last. */
  private final Deque<Long> recentRows = new ConcurrentLinkedDeque<>();

  WriteRequests(Atlas atlas, WriteLog log, Findings findings) {
    this.atlas = atlas;
    this.feed = new Feed(atlas);
    this.log = log;
    this.findings = findings;
  }

  RequestSource feed(int firstNumber) {
    return new Source(RequestClass.FEED, arrival -> feedLoad(firstNumber + arrival.index()));
  }

  RequestSource corrections() {
    return new Source(RequestClass.CORRECTION, this::correction);
  }

  RequestSource lateLoads(int made) {
    return new Source(RequestClass.LATE, arrival -> lateLoad(made + arrival.index()));
  }

  private Request feedLoad(int number) {
    List<AtlasRow> sightings = feed.sightings(number).stream().map(Sighting::row).toList();
    Statements rows = load(AtlasTable.SIGHTINGS, sightings, Feed.isCopied(number));
    OptionalLong burnId = feed.burnId(number);
    if (burnId.isEmpty()) {
      return new LabelledWrite(() -> begin(new Write.FeedLoad(number)), _ -> rows);
    }
    List<AtlasRow> burns = List.of(atlas.row(AtlasTable.BURNS, burnId.getAsLong()));
    Statements burn = load(AtlasTable.BURNS, burns, Feed.isCopied(number));
    Statements both =
        (client, isInDoubt) -> {
          client.execute("BEGIN");
          rows.sendTo(client, isInDoubt);
          burn.sendTo(client, isInDoubt);
          client.execute("COMMIT");
        };
    return new LabelledWrite(() -> begin(new Write.FeedLoad(number)), _ -> both);
  }

  private static Statements load(AtlasTable table, List<AtlasRow> rows, boolean copied) {
    if (copied) {
      String csv = rows.stream().map(AtlasRow::csv).collect(joining("\n", "\n", "\n"));
      byte[] bytes = (table.header() + csv).getBytes(US_ASCII);
      return (client, _) -> client.copy(table.sqlName(), out -> out.write(bytes));
    }
    String values = rows.stream().map(WriteRequests::values).collect(joining(", "));
    return (client, _) -> client.execute("INSERT INTO " + table.sqlName() + " VALUES " + values);
  }

  private static String values(AtlasRow row) {
    String attributes =
        row.attributes().stream()
            .map(value -> value.contains("-") ? "'" + value + "'" : value)
            .collect(joining(", "));
    return "(" + row.id() + ", " + attributes + ", '" + row.hexGeometry() + "')";
  }

  private Request lateLoad(int number) {
    AtlasTable table = LateLoads.table(number);
    BenchClient.Csv csv = new LateLoads(atlas).prepare(number);
    return new LabelledWrite(
        () -> begin(new Write.LateLoad(number)),
        _ -> (client, _) -> client.copy(table.sqlName(), csv));
  }

  private Write begin(Write write) {
    log.begin(write);
    return write;
  }

  private Request correction(Arrival arrival) {
    return new LabelledWrite(
        () -> beginCorrection(new SplittableRandom(arrival.seed())),
        write -> (client, isInDoubt) -> correct(client, (Write.Correction) write, isInDoubt));
  }

  /** Three in four are of the newest row that is left. If the feed has left none, an old row is. */
  private Write beginCorrection(SplittableRandom random) {
    Long recent = random.nextInt(4) == 0 ? null : recentRows.pollLast();
    if (recent != null) {
      return begin(new Write.Correction(recent));
    }
    for (int draw = 0; draw < MOST_DRAWS_OF_OLD_ROWS; draw++) {
      Write correction = new Write.Correction(feed.drawOldRow(random));
      if (log.begin(correction)) {
        return correction;
      }
    }
    throw new IllegalStateException("the old rows for corrections are used up; load Atlas again");
  }

  private void correct(BenchClient client, Write.Correction correction, boolean isInDoubt)
      throws SQLException {
    String change =
        Feed.isDeletion(correction.id())
            ? "DELETE FROM sightings"
            : "UPDATE sightings SET individuals = individuals + " + Feed.ADDED_INDIVIDUALS;
    int rows = client.update(change + " WHERE id = " + correction.id());
    if (rows != 1 && !isInDoubt) {
      findings.add(Findings.Fault.WRONG, correction, "it changed " + rows + " rows instead of one");
    }
  }

  /** One write, which is entered in the log only when it is sent. */
  private final class LabelledWrite implements Request {

    private final Supplier<Write> begin;
    private final Function<Write, Statements> statements;
    private Label label;
    private Write write;
    private boolean ended;

    /** Whether the outcome of any attempt is unknown. Any other error says that none is stored. */
    private boolean isInDoubt;

    LabelledWrite(Supplier<Write> begin, Function<Write, Statements> statements) {
      this.begin = begin;
      this.statements = statements;
    }

    @Override
    public void send(GatewayLink link) throws SQLException {
      label =
          Objects.requireNonNullElseGet(
              idle.poll(), () -> new Label(labelPrefix + producers.incrementAndGet(), 1));
      write = begin.get();
      try {
        attempt(link);
      } catch (SQLException e) {
        boolean isSentAgain = GatewayLink.isOutcomeUnknown(e) || link.failsOver(e);
        if (!isSentAgain && !(write instanceof Write.LateLoad)) {
          log.refused(write);
          idle.add(label);
          ended = true;
        }
        throw e;
      }
    }

    @Override
    public void sendAgain(GatewayLink link) throws SQLException {
      try {
        attempt(link);
      } catch (SQLException e) {
        if (!ALREADY_COMMITTED.equals(e.getSQLState())) {
          throw e;
        } else if (!isInDoubt) {
          findings.add(Findings.Fault.PHANTOM, write, "it was refused, but its label is committed");
        }
        acknowledge(link);
        link.recoverFrom(e);
      }
    }

    /** The refusal of a retry says nothing of the first attempt, so only success ends this. */
    @Override
    public void followUp(GatewayLink link) throws InterruptedException {
      while (!ended) {
        Thread.sleep(RETRY_PAUSE);
        try {
          sendAgain(link);
        } catch (SQLException e) {
          link.recoverFrom(e);
        }
      }
    }

    private void attempt(GatewayLink link) throws SQLException {
      BenchClient client = link.client();
      client.execute("SET geoquilt.load_label = '" + label.text() + "'");
      try {
        statements.apply(write).sendTo(client, isInDoubt);
      } catch (SQLException e) {
        isInDoubt |= GatewayLink.isOutcomeUnknown(e);
        throw e;
      }
      acknowledge(link);
    }

    private void acknowledge(GatewayLink link) {
      ended = true;
      log.acknowledged(write, link.gateway());
      idle.add(new Label(label.producer(), label.number() + 1));
      if (write instanceof Write.FeedLoad(int number)) {
        for (int row = 0; row < Feed.CORRECTABLE_PER_LOAD; row++) {
          recentRows.add(feed.firstId(number) + row);
        }
      }
    }
  }
}
