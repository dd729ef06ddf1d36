package org.geoquilt.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.console.LoginTokens.Bearer;
import org.junit.jupiter.api.Test;

class LoginTokensTest {
  private static final Bearer ANN = new Bearer("ann", "stamp");
  private static final Bearer BOB = new Bearer("bob", "stamp");

  private Instant now = Instant.EPOCH;
  private final LoginTokens tokens = new LoginTokens(() -> now);

  @Test
  void testTokenEndsAfterTwelveHoursThoughItIsUsed() {
    String token = tokens.issue(ANN);
    now = now.plus(Duration.ofHours(12).minusSeconds(1));
    assertThat(tokens.holderOf(token)).contains(ANN);
    now = now.plusSeconds(1);
    assertThat(tokens.holderOf(token)).isEmpty();
    assertThat(tokens.holderOf(tokens.issue(ANN))).contains(ANN);
  }

  @Test
  void testNoOtherGatewayTakesAToken() {
    assertThat(new LoginTokens(() -> now).holderOf(tokens.issue(ANN))).isEmpty();
  }

  @Test
  void testRevokingSparesALoginOfTheSameMoment() {
    String first = tokens.issue(ANN);
    String second = tokens.issue(ANN);
    tokens.revoke(first);
    assertThat(tokens.holderOf(first)).isEmpty();
    assertThat(tokens.holderOf(second)).contains(ANN);
  }

  @Test
  void testTooManyLoginsEndOnlyThatUsersOldest() {
    String bob = tokens.issue(BOB);
    List<String> ann =
        Stream.generate(() -> tokens.issue(ANN)).limit(LoginTokens.MAX_OF_A_USER + 1).toList();
    assertThat(tokens.holderOf(ann.get(0))).isEmpty();
    assertThat(tokens.holderOf(ann.get(1))).contains(ANN);
    assertThat(tokens.holderOf(bob)).contains(BOB);
  }
}
