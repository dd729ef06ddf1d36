package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.geoquilt.metadata.member.Member;

/**
 * Whether a coordinator should be the controller. One that reaches the catalog but not the workers
 * would keep its term for ever and mend nothing, so it resigns, and lets others win the elections
 * that follow. If it wins nonetheless, the others have done no better: it then stays for as long as
 * it reaches any worker. One thread only.
 */
final class Candidacy {
  /** The others stand for election several times a second. */
  private static final Duration HEAD_START = Duration.ofSeconds(5);

  /** For how long a resignation is remembered. */
  private static final Duration MEMORY = Duration.ofMinutes(10);

  private final Duration patience;
  private final LongSupplier nanos;
  private OptionalLong resignedAt = OptionalLong.empty();
  private OptionalLong vacantSince = OptionalLong.empty();
  private OptionalLong cutOffSince = OptionalLong.empty();

  /** It resigns once it has been cut off for that long. */
  Candidacy(Duration patience, LongSupplier nanos) {
    this.patience = patience;
    this.nanos = nanos;
  }

  /** Outside a term: whether to stand for election now. */
  boolean stands(boolean vacant) {
    cutOffSince = OptionalLong.empty();
    vacantSince = since(vacantSince, vacant);
    return vacant && (!hasResigned() || hasLasted(vacantSince, HEAD_START));
  }

  /** During a term: whether to end it now. The only coordinator that is up never does. */
  boolean resigns(List<Member> members, Predicate<Member> answers) {
    vacantSince = OptionalLong.empty();
    List<Member> workers = alive(members, Member.Role.WORKER);
    long reached = workers.stream().filter(answers).count();
    boolean cutOff = 2 * reached < workers.size() && (reached == 0 || !hasResigned());
    cutOffSince = since(cutOffSince, cutOff && alive(members, Member.Role.COORDINATOR).size() > 1);
    if (!hasLasted(cutOffSince, patience)) {
      return false;
    }
    resignedAt = OptionalLong.of(nanos.getAsLong());
    return true;
  }

  private static List<Member> alive(List<Member> members, Member.Role role) {
    return members.stream().filter(member -> member.role() == role && member.isAlive()).toList();
  }

  private boolean hasResigned() {
    return resignedAt.isPresent() && !hasLasted(resignedAt, MEMORY);
  }

  private OptionalLong since(OptionalLong before, boolean holds) {
    return holds ? OptionalLong.of(before.orElseGet(nanos)) : OptionalLong.empty();
  }

  private boolean hasLasted(OptionalLong since, Duration time) {
    return since.isPresent() && nanos.getAsLong() - since.getAsLong() >= time.toNanos();
  }
}
