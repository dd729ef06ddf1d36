package org.geoquilt.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import org.geoquilt.error.SqlException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What somebody in the middle could try. Real clients log in in every other test. */
class ScramExchangeTest {
  private static final ScramMechanism SHA = ScramMechanism.SCRAM_SHA_256;
  private static final ScramVerifier VERIFIER = ScramVerifier.of("pencil");
  private static final String CHANNEL = ScramVerifier.encode("ours".getBytes(UTF_8));
  private static final String BOUND = "p=tls-server-end-point,,";
  private static final String BARE = "n=,r=abc";

  /** The last message of a client that knows the password and sees this certificate. */
  private static String answer(ScramExchange exchange, String certificate) {
    String challenge = exchange.challenge("SCRAM-SHA-256-PLUS", BOUND + BARE);
    String last =
        "c="
            + ScramVerifier.encode((BOUND + certificate).getBytes(UTF_8))
            + ","
            + challenge.substring(0, challenge.indexOf(','));
    byte[] key =
        ScramFunctions.clientKey(
            SHA,
            ScramFunctions.saltedPassword(
                SHA,
                StringPreparation.NO_PREPARATION,
                "pencil".toCharArray(),
                ScramVerifier.decode(VERIFIER.salt()),
                VERIFIER.iterations()));
    byte[] signature =
        ScramFunctions.clientSignature(
            SHA, ScramFunctions.storedKey(SHA, key), String.join(",", BARE, challenge, last));
    return last + ",p=" + ScramVerifier.encode(ScramFunctions.clientProof(key, signature));
  }

  @Test
  void aProofIsGoodForOneLoginAtOneCertificate() {
    ScramExchange first = new ScramExchange(VERIFIER, CHANNEL);
    String overheard = answer(first, "ours");
    assertThat(first.conclude(overheard)).isPresent();
    ScramExchange second = new ScramExchange(VERIFIER, CHANNEL);
    String relayed = answer(second, "theirs");
    assertThatThrownBy(() -> second.conclude(overheard)).isInstanceOf(SqlException.class);
    assertThatThrownBy(() -> second.conclude(relayed)).isInstanceOf(SqlException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      SCRAM-SHA-256      | y,,n=,r=abc
      SCRAM-SHA-256-PLUS | n,,n=,r=abc
      SCRAM-SHA-256-PLUS | p=tls-unique,,n=,r=abc
      SCRAM-SHA-256      | n,a=geoquilt,n=,r=abc
      SCRAM-SHA-256      | ,,
      PLAIN              | n,,n=,r=abc
      """)
  void theOfferCannotBeTalkedDown(String mechanism, String message) {
    assertThatThrownBy(() -> new ScramExchange(VERIFIER, CHANNEL).challenge(mechanism, message))
        .isInstanceOf(SqlException.class);
  }
}
