package org.geoquilt.cluster.write;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.geoquilt.metadata.Member;
import org.geoquilt.metadata.Members;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the gateway that commits small loads, which is the first that is up. It needs no election,
 * since two committers are only slower than one. A gateway that has not answered is passed over for
 * a while. Thread-safe.
 */
final class CommitterLocator {
  private static final Logger LOG = LoggerFactory.getLogger(CommitterLocator.class);

  /** A gateway is passed over for this long, and twice as long after each further failure. */
  private static final Duration FIRST_BACKOFF = Duration.ofSeconds(4);

  private static final Duration LONGEST_BACKOFF = Duration.ofMinutes(1);

  /** One start of a gateway is passed over until that time. */
  private record Backoff(long incarnation, long until, Duration length) {
    boolean isOver() {
      return System.nanoTime() - until >= 0;
    }
  }

  private final Members members;
  private final Map<String, Backoff> backoffs = new ConcurrentHashMap<>();

  /** This gateway's name. It is null while it does not serve, and then commits its own loads. */
  private volatile String self;

  CommitterLocator(Members members) {
    this.members = members;
  }

  void setSelf(String name) {
    self = name;
  }

  String self() {
    return self;
  }

  /** Returns nothing if it is this gateway. */
  Optional<Member> otherCommitter() {
    if (self == null) {
      return Optional.empty();
    }
    return members.all().stream()
        .takeWhile(member -> !member.name().equals(self))
        .filter(
            member -> member.role() == Member.Role.GATEWAY && member.up() && !isPassedOver(member))
        .findFirst();
  }

  private boolean isPassedOver(Member gateway) {
    Backoff backoff = backoffs.get(gateway.name());
    return backoff != null && backoff.incarnation() == gateway.incarnation() && !backoff.isOver();
  }

  void noteFailure(Member gateway) {
    backoffs.compute(gateway.name(), (_, last) -> next(last, gateway));
  }

  void noteSuccess(Member gateway) {
    backoffs.remove(gateway.name());
  }

  private Backoff next(Backoff last, Member gateway) {
    boolean again = last != null && last.incarnation() == gateway.incarnation();
    if (again && !last.isOver()) {
      return last;
    }
    Duration length =
        again ? Comparators.min(last.length().multipliedBy(2), LONGEST_BACKOFF) : FIRST_BACKOFF;
    LOG.info(
        "{} has failed, so small loads go elsewhere for {} s", gateway.name(), length.toSeconds());
    return new Backoff(gateway.incarnation(), System.nanoTime() + length.toNanos(), length);
  }
}
