package org.geoquilt.cluster.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.metadata.member.Member;
import org.junit.jupiter.api.Test;

class CandidacyTest {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private long nanos;
  private final Candidacy candidacy = new Candidacy(PATIENCE, () -> nanos);

  @Test
  void staysWhileItReachesHalfOfTheWorkersOrHasNoRival() {
    assertThat(resignsReaching("ab", "xy")).isFalse();
    assertThat(resignsReaching("", "x")).isFalse();
  }

  @Test
  void afterResigningItStandsOnlyIfNoOtherDoes() {
    assertThat(candidacy.stands(true)).isTrue();
    assertThat(resignsReaching("a", "xy")).isTrue();

    assertThat(candidacy.stands(true)).isFalse();
    nanos += PATIENCE.toNanos();
    assertThat(candidacy.stands(false)).isFalse();
    assertThat(candidacy.stands(true)).isFalse();
    nanos += PATIENCE.toNanos();
    assertThat(candidacy.stands(true)).isTrue();
  }

  @Test
  void electedAgainItMakesDoWithAnyWorker() {
    assertThat(resignsReaching("a", "xy")).isTrue();

    assertThat(resignsReaching("a", "xy")).isFalse();
    assertThat(resignsReaching("", "xy")).isTrue();
  }

  /** Each letter is a name. The workers are a to d. */
  private boolean resignsReaching(String reached, String coordinators) {
    List<Member> members =
        Stream.concat(up("abcd", Member.Role.WORKER), up(coordinators, Member.Role.COORDINATOR))
            .toList();
    candidacy.stands(false);
    assertThat(candidacy.resigns(members, worker -> reached.contains(worker.name()))).isFalse();
    nanos += PATIENCE.toNanos();
    return candidacy.resigns(members, worker -> reached.contains(worker.name()));
  }

  private static Stream<Member> up(String names, Member.Role role) {
    return names
        .chars()
        .mapToObj(Character::toString)
        .map(name -> new Member(name, role, name, name, 1, true, false, 0, Optional.empty()));
  }
}
