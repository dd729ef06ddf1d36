package org.geoquilt.bench.peak;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.Feed;

/**
 * Looks for the writes while they arrive. Each probe starts at the moment of an acknowledgement,
 * through another gateway than gave it, and looks for all writes that are in flight or have ended
 * since the last probe. So every write is looked for, and the cluster answers only a few more
 * queries.
 */
final class VisibilityProbe implements AutoCloseable {
  private final Atlas atlas;
  private final WriteLog log;
  private final RunClock clock;
  private final double pause;
  private final List<GatewayLink> links = new ArrayList<>();
  private final Queue<Observation> observations = new ConcurrentLinkedQueue<>();

  /** With a pause of so many seconds after each probe. */
  VisibilityProbe(Gateways gateways, Atlas atlas, WriteLog log, RunClock clock, double pause) {
    this.atlas = atlas;
    this.log = log;
    this.clock = clock;
    this.pause = pause;
    for (int gateway = 0; gateway < gateways.count(); gateway++) {
      links.add(new GatewayLink(gateways, gateway));
    }
  }

  /** Probes until its thread is interrupted. */
  void run() throws InterruptedException {
    while (true) {
      probe(linkAvoiding(log.awaitAcknowledgement()));
      clock.sleepUntil(clock.now() + pause);
    }
  }

  private GatewayLink linkAvoiding(int gateway) {
    for (int step = 1; step < links.size(); step++) {
      GatewayLink link = links.get((gateway + step) % links.size());
      if (link.gateway() != gateway) {
        return link;
      }
    }
    return links.get(gateway);
  }

  private void probe(GatewayLink link) {
    Set<Write> writes = log.unprobed();
    double begun = clock.now();
    try {
      Map<Observation.DigestKey, RowDigest> digests =
          DigestQuery.of(atlas, writes).run(link.client());
      observations.add(new Observation(withCorrections(writes), digests, begun, clock.now()));
      log.probed(writes, begun);
    } catch (SQLException e) {
      // The next probe looks for the same writes.
      link.recoverFrom(e);
    }
  }

  /**
   * Adds the corrections of these loads that were sent while the probe ran, and that it may see.
   */
  private Set<Write> withCorrections(Set<Write> writes) {
    Feed feed = new Feed(atlas);
    Set<Write> all = new HashSet<>(writes);
    for (Write write : log.unprobed()) {
      if (write instanceof Write.Correction(long id)
          && writes.contains(new Write.FeedLoad(feed.loadOf(AtlasTable.SIGHTINGS, id)))) {
        all.add(write);
      }
    }
    return all;
  }

  List<Observation> observations() {
    return List.copyOf(observations);
  }

  @Override
  public void close() {
    links.forEach(GatewayLink::close);
  }
}
