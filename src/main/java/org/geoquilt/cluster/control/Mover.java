package org.geoquilt.cluster.control;

import java.util.List;
import java.util.Map;
import org.geoquilt.catalog.Catalog;
import org.geoquilt.catalog.Change;
import org.geoquilt.catalog.Lease;
import org.geoquilt.catalog.Member;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.cluster.load.Replicas;
import org.geoquilt.tiling.Layout;

/**
 * Brings the cluster to a layout: copies, catches up, flips. The old copies go in a later clean-up.
 */
final class Mover {
  /** Rounds of catching up with loads that commit during the move. */
  private static final int ROUNDS = 6;

  private final Catalog catalog;
  private final Lease term;
  private final Fleet fleet;

  Mover(Catalog catalog, Lease term, Fleet fleet) {
    this.catalog = catalog;
    this.term = term;
    this.fleet = fleet;
  }

  /**
   * Moves every tile that can be moved safely, and says whether that was all of them.
   *
   * @param pace of the bulk; what is loaded meanwhile is fetched at full speed
   */
  boolean move(Layout target, Pace pace) {
    // A new version puts every earlier discard, of any controller, behind the censuses that follow.
    Snapshot start =
        catalog.update(
            term,
            base -> new Change(new Snapshot(base.version() + 1, base.tables(), base.layout())));
    Snapshot flipped = start;
    fill(target, start, pace);
    boolean overtaken = true;
    try {
      for (int round = 0; round < ROUNDS && overtaken; round++) {
        if (round > 0) {
          RightOfWay.claim(catalog, round);
        }
        Snapshot copied = catalog.latest();
        Census census = fill(target, copied, Pace.UNLIMITED);
        flipped = catalog.update(term, base -> flip(base, target, census));
        overtaken =
            !flipped.layout().equals(target) && !copied.parts().containsAll(flipped.parts());
      }
    } finally {
      RightOfWay.release(catalog);
    }
    return flipped.layout().equals(target);
  }

  /**
   * Has the workers fetch what a layout gives them of a snapshot, and returns what they then hold.
   */
  Census fill(Layout layout, Snapshot snapshot, Pace pace) {
    Census census = fleet.census(snapshot.version());
    Map<String, List<Replicas.Copy>> copies = Repair.copies(layout, snapshot.parts(), census);
    if (copies.isEmpty()) {
      return census;
    }
    fleet.copy(copies, pace);
    return fleet.census(snapshot.version());
  }

  private Change flip(Snapshot base, Layout target, Census census) {
    List<Member> witnesses = census.witnesses(catalog.members().workers());
    Layout safe = Flip.towards(base.layout(), target, base.parts(), census.of(witnesses));
    return new Change(base.withLayout(safe), witnesses);
  }
}
