package org.geoquilt.cluster.write.quorum;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.geoquilt.catalog.Part;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.storage.write.Spool;

/** What a load knows of one worker: what it has synced, what it is doing, and how it has failed. */
final class ReplicaState {
  /**
   * After so many failed segments, a worker that answers probes is given up until it restarts.
   * Unless its disk is full, the next statement tries it again too.
   */
  private static final int MAX_FAILED_SHIPMENTS = 3;

  /** So that one worker that takes nothing in cannot occupy all of a load's senders. */
  private static final int MAX_SHIPMENTS = 4;

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record Share(KeyRanges assigned, KeyRanges keys) {}

  private final Map<Long, Share> shares = new HashMap<>();
  private final Map<Long, KeyRanges> synced = new HashMap<>();
  private final Set<Long> shipping = new HashSet<>();
  private final Map<Long, KeyRanges> offered = new HashMap<>();
  private final Map<Long, Spool.Loss> lostSpools = new HashMap<>();
  private long incarnation;

  /** The parts whose shipments began before {@link #forgetProbe}. Their reports may be old. */
  private final Set<Long> shippingEarlier = new HashSet<>();

  private boolean probingEarlier;
  private boolean answers;
  private boolean probing;
  private boolean probed;
  private long probedAt;
  private KeyRanges current = KeyRanges.NONE;
  private SqlException failure;
  private int failedShipments;
  private boolean wasFull;

  /** Returns those of the worker's keys at which the part may have rows. It is cached. */
  KeyRanges share(Part part, KeyRanges assigned) {
    return shares
        .compute(
            part.id(),
            (_, known) ->
                known != null && known.assigned().equals(assigned)
                    ? known
                    : new Share(assigned, assigned.intersection(part.footprint())))
        .keys();
  }

  /** What the member's present disk has synced of a part. */
  KeyRanges synced(Member member, long part) {
    return member.incarnation() == incarnation
        ? synced.getOrDefault(part, KeyRanges.NONE)
        : KeyRanges.NONE;
  }

  /** Whether it has answered a request that was made since {@link #forgetProbe}. */
  boolean answers() {
    return answers;
  }

  /** Whether it has synced something, which counts only once it {@link #answers} again. */
  boolean hasUnconfirmedReceipts() {
    return !answers && !synced.isEmpty();
  }

  /** The keys at which it last said that it held every committed part. */
  KeyRanges current() {
    return current;
  }

  /** Why nothing can be expected of it now, or null. */
  SqlException failure() {
    return failure;
  }

  /** Whether its first answer to a probe is still to come. */
  boolean isUnheard() {
    return !probed && failure == null;
  }

  /** Whether it has failed, has yet to answer what it was asked, or lacks rows at these keys. */
  boolean isLate(KeyRanges keys) {
    return failure != null
        || isShipping()
        || (probed ? !WriteQuorum.covers(current, keys) : probing);
  }

  boolean isShipping(long part) {
    return shipping.contains(part);
  }

  boolean isShipping() {
    return !shipping.isEmpty();
  }

  /** Whether it would not be given up if another shipment failed with those under way. */
  boolean isKeepingUp() {
    return shipping.size() + 1 < MAX_FAILED_SHIPMENTS;
  }

  /** The parts of which something may be on its disk. */
  Set<Long> offered() {
    return Set.copyOf(offered.keySet());
  }

  /** The keys at which it may have a part, even from before a restart. */
  KeyRanges offered(long part) {
    return offered.getOrDefault(part, KeyRanges.NONE);
  }

  /** Why it cannot assemble a staged part, if it has found that it cannot. */
  Optional<Spool.Loss> lostSpool(StagedPart staged) {
    return staged instanceof StagedPart.Spooled
        ? Optional.ofNullable(lostSpools.get(staged.part().id()))
        : Optional.empty();
  }

  /** Whether to start a shipment of the part now. If so, it counts as started. */
  boolean beginShipment(long part, KeyRanges keys) {
    boolean begins = failure == null && shipping.size() < MAX_SHIPMENTS && shipping.add(part);
    if (begins) {
      offered.merge(part, keys, KeyRanges::union);
    }
    return begins;
  }

  /** Whether to start a probe now. If so, it counts as started. */
  boolean beginProbe(long now, boolean again) {
    boolean due = isUnheard() || ((again || failure != null) && now - probedAt >= RETRY_NANOS);
    boolean begins = due && !probing;
    probing |= begins;
    return begins;
  }

  /** Makes it prove again that it can be reached. */
  void forgetProbe() {
    probed = false;
    answers = false;
    current = KeyRanges.NONE;
    probingEarlier = probing;
    shippingEarlier.addAll(shipping);
    if (!wasFull) {
      failedShipments = 0;
    }
  }

  /** Takes in a report. The member is the worker as the catalog now has it. */
  void absorb(ReplicaRequest.Report report, Member member, long now) {
    boolean recent = true;
    switch (report.request()) {
      case ReplicaRequest.Shipment shipment -> {
        shipping.remove(shipment.part());
        recent = !shippingEarlier.remove(shipment.part());
      }
      case ReplicaRequest.Probe _ when probingEarlier -> {
        probing = false;
        probingEarlier = false;
        return;
      }
      case ReplicaRequest.Probe _ -> {
        probing = false;
        probed = true;
        probedAt = now;
      }
    }
    switch (report) {
      case ReplicaRequest.SpoolLost lost -> lostSpools.put(lost.request().part(), lost.loss());
      case ReplicaRequest.Failed failed -> fail(failed.request(), failed.error(), now);
      case ReplicaRequest.Done done when done.incarnation() != member.incarnation() ->
          fail(
              done.request(),
              new SqlException(SqlState.UNAVAILABLE, member.name() + " has just restarted"),
              now);
      case ReplicaRequest.Done done -> succeed(done, recent);
    }
  }

  private void fail(ReplicaRequest request, SqlException error, long now) {
    failure = error;
    probedAt = now;
    if (request instanceof ReplicaRequest.Shipment) {
      failedShipments++;
      wasFull = error.state() == SqlState.DISK_FULL;
    } else {
      answers = false;
      current = KeyRanges.NONE;
    }
  }

  private void succeed(ReplicaRequest.Done done, boolean recent) {
    answers |= recent;
    if (done.incarnation() != incarnation) {
      incarnation = done.incarnation();
      synced.clear();
      current = KeyRanges.NONE;
      failedShipments = 0;
    }
    switch (done.request()) {
      case ReplicaRequest.Shipment shipment ->
          synced.merge(shipment.part(), done.keys(), KeyRanges::union);
      case ReplicaRequest.Probe _ -> {
        current = done.keys();
        failure = failedShipments < MAX_FAILED_SHIPMENTS ? null : failure;
      }
    }
  }
}
