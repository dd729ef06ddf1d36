package org.geoquilt.bench.peak;

import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasQuery;
import org.geoquilt.bench.atlas.QueryParameters;
import org.geoquilt.bench.mix.BenchClient;
import org.geoquilt.bench.peak.Arrivals.Arrival;

/**
 * Sends the queries of the mix, and samples their answers evenly over the ten kinds and over time.
 *
 * <p>Dozens of writes overlap a query, and it may have seen any of them. So a sampled query runs
 * under {@code REPEATABLE READ}, and a second, untimed query asks its snapshot for those writes.
 */
final class QueryRequests implements RequestSource {
  /**
   * An answer to be checked.
   *
   * @param overlapping what its snapshot held of the writes that had not ended before it was sent
   */
  record Sample(
      AtlasQuery query, QueryParameters parameters, String answer, Observation overlapping) {}

  private static final int KINDS = AtlasQuery.values().length;

  private final Atlas atlas;
  private final PeakTraffic traffic;
  private final WriteLog log;
  private final RunClock clock;
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();

  /** The links that are running a query whose answer will not be checked. */
  private final Set<GatewayLink> unsampledLinks = ConcurrentHashMap.newKeySet();

  /** For each kind of query, how many samples have been begun and have not failed. */
  private final Map<AtlasQuery, Integer> begunSamples = new EnumMap<>(AtlasQuery.class);

  QueryRequests(Atlas atlas, PeakTraffic traffic, WriteLog log, RunClock clock) {
    this.atlas = atlas;
    this.traffic = traffic;
    this.log = log;
    this.clock = clock;
  }

  List<Sample> samples() {
    return List.copyOf(samples);
  }

  /** Hangs up on the running queries that are not sampled, which frees a swamped server. */
  void abandonUnsampled() {
    unsampledLinks.forEach(GatewayLink::close);
  }

  @Override
  public RequestClass classOf(Arrival arrival) {
    return AtlasQuery.draw(new SplittableRandom(arrival.seed())) == AtlasQuery.VIEWPORT
        ? RequestClass.VIEWPORT
        : RequestClass.QUERY;
  }

  @Override
  public Request prepare(Arrival arrival) {
    SplittableRandom random = new SplittableRandom(arrival.seed());
    return new QueryRequest(AtlasQuery.draw(random), QueryParameters.draw(random, atlas.scale()));
  }

  /** The run has a slot for each sample. Slots open at equal steps, for the ten kinds by turns. */
  private synchronized boolean takeSlot(AtlasQuery query) {
    int slot = begunSamples.getOrDefault(query, 0) * KINDS + query.ordinal();
    double opensAt = RunClock.seconds(traffic.length()) * (slot + 1) / (traffic.samples() + 2);
    if (slot >= traffic.samples() || clock.now() < opensAt) {
      return false;
    }
    begunSamples.merge(query, 1, Integer::sum);
    return true;
  }

  private synchronized void returnSlot(AtlasQuery query) {
    begunSamples.merge(query, -1, Integer::sum);
  }

  private final class QueryRequest implements Request {
    private final AtlasQuery query;
    private final QueryParameters parameters;
    private boolean sampled;
    private double begun;
    private double ended;
    private String answer;

    QueryRequest(AtlasQuery query, QueryParameters parameters) {
      this.query = query;
      this.parameters = parameters;
    }

    @Override
    public void send(GatewayLink link) throws SQLException {
      BenchClient client = link.client();
      sampled = takeSlot(query);
      begun = clock.now();
      if (sampled) {
        client.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
      } else {
        unsampledLinks.add(link);
      }
      try {
        if (sampled) {
          answer = client.answer(query.sql(parameters));
        } else {
          client.receiveAndDiscard(query.sql(parameters));
        }
      } finally {
        unsampledLinks.remove(link);
      }
      ended = clock.now();
    }

    @Override
    public void sendAgain(GatewayLink link) throws SQLException {
      if (sampled) {
        sampled = false;
        returnSlot(query);
      }
      send(link);
    }

    @Override
    public void followUp(GatewayLink link) {
      if (sampled && (answer == null || !keepSample(link))) {
        returnSlot(query);
      }
    }

    private boolean keepSample(GatewayLink link) {
      Set<Write> writes = log.inDoubtAt(begun);
      try {
        Map<Observation.DigestKey, RowDigest> digests =
            DigestQuery.of(atlas, writes).run(link.client());
        link.client().execute("COMMIT");
        Observation overlapping = new Observation(writes, digests, begun, ended);
        return samples.add(new Sample(query, parameters, answer, overlapping));
      } catch (SQLException e) {
        link.recoverFrom(e);
        return false;
      }
    }
  }
}
