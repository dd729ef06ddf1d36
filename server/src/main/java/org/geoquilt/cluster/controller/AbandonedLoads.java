package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.LeaseOwner;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.Ports;

/**
 * Ends the leases of the loads whose gateways are gone, so that their parts can be collected. A
 * gateway that has lost its session is gone if it has restarted or its port is closed. One that is
 * merely silent may be paused or cut off, and gets the same grace as a worker. One thread only.
 */
final class AbandonedLoads {
  private final Catalog catalog;
  private final Duration gracePeriod;
  private final LongSupplier nanos;
  private final Map<LeaseOwner, Long> absentSince = new HashMap<>();

  AbandonedLoads(Catalog catalog, Duration gracePeriod, LongSupplier nanos) {
    this.catalog = catalog;
    this.gracePeriod = gracePeriod;
    this.nanos = nanos;
  }

  void step() {
    Map<Long, LeaseOwner> leases = catalog.loadOwners();
    Set<LeaseOwner> absent =
        leases.values().stream()
            .distinct()
            .filter(owner -> memberOf(owner).filter(Member::isAlive).isEmpty())
            .collect(Collectors.toSet());
    absentSince.keySet().retainAll(absent);
    if (absent.isEmpty()) {
      return;
    }
    // The list of members may be older than a lease, and lack the start of its owner.
    catalog.members().invalidate();
    Set<LeaseOwner> gone = absent.stream().filter(this::isGone).collect(Collectors.toSet());
    leases.keySet().stream()
        .filter(id -> gone.contains(leases.get(id)))
        .forEach(catalog::tryEndLoad);
  }

  /** Returns nothing if another process has joined under its name. */
  private Optional<Member> memberOf(LeaseOwner owner) {
    return catalog
        .members()
        .named(owner.gateway())
        .filter(member -> member.incarnation() == owner.incarnation());
  }

  private boolean isGone(LeaseOwner owner) {
    long now = nanos.getAsLong();
    long absence = now - absentSince.computeIfAbsent(owner, _ -> now);
    return memberOf(owner)
        .map(
            member ->
                !member.isAlive()
                    && (absence >= gracePeriod.toNanos()
                        || Ports.refusesConnections(member.address())))
        .orElse(true);
  }
}
