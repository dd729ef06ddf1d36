package org.geoquilt.security;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.ongres.scram.common.ClientFirstMessage;
import com.ongres.scram.common.Gs2CbindFlag;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ServerFinalMessage;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.exception.ScramParseException;
import com.ongres.scram.common.util.TlsServerEndpoint;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The server's side of one login by SCRAM-SHA-256 (RFC 5802 and 7677). */
public final class ScramExchange {
  private static final String UNBOUND = SCRAM_SHA_256.getName();
  private static final String BOUND = UNBOUND + "-PLUS";
  private static final Pattern LAST_MESSAGE = Pattern.compile("(.*),p=([\\p{Alnum}+/]{43}=)");

  private final ScramVerifier verifier;
  private final String channel;
  private String transcript;
  private String expected;

  /**
   * The channel is the hash of this server's certificate in base 64, or empty without TLS. A proof
   * that is bound to it is of no use to somebody in the middle.
   */
  public ScramExchange(ScramVerifier verifier, String channel) {
    this.verifier = verifier;
    this.channel = channel;
  }

  public static List<String> mechanisms(String channel) {
    return channel.isEmpty() ? List.of(UNBOUND) : List.of(BOUND, UNBOUND);
  }

  /** The answer to the client's first message. */
  public String challenge(String mechanism, String message) {
    String[] parts = message.split(",", 3);
    ClientFirstMessage first = parseFirst(parts);
    if (!mechanisms(channel).contains(mechanism) || !bindsAsItMust(first, mechanism)) {
      throw malformed("the mechanism or its channel binding was not offered");
    }
    byte[] header = (parts[0] + ",,").getBytes(UTF_8);
    byte[] binding =
        first.isChannelBindingRequired()
            ? Bytes.concat(header, ScramVerifier.decode(channel))
            : header;
    ServerFirstMessage challenge =
        new ServerFirstMessage(
            first.getClientNonce(), Secrets.random(), verifier.salt(), verifier.iterations());
    expected = "c=" + ScramVerifier.encode(binding) + ",r=" + challenge.getNonce();
    transcript = parts[2] + "," + challenge + "," + expected;
    return challenge.toString();
  }

  /** The user is named at startup. libpq names none here, which the library would refuse. */
  private static ClientFirstMessage parseFirst(String[] parts) {
    if (parts.length < 3 || !parts[1].isEmpty()) {
      throw malformed("its header is wrong");
    }
    try {
      return ClientFirstMessage.parseFrom(
          parts[0] + ",," + parts[2].replaceFirst("^n=[^,]*", "n=*"));
    } catch (ScramParseException | IllegalArgumentException | IndexOutOfBoundsException _) {
      throw malformed("the first message cannot be read");
    }
  }

  /** A client that says it saw no offer of binding, where there was one, has been tampered with. */
  private boolean bindsAsItMust(ClientFirstMessage first, String mechanism) {
    Gs2CbindFlag flag = first.getGs2Header().getChannelBindingFlag();
    return switch (flag) {
      case CLIENT_NOT -> mechanism.equals(UNBOUND);
      case CLIENT_YES_SERVER_NOT -> channel.isEmpty();
      case CHANNEL_BINDING_REQUIRED ->
          mechanism.equals(BOUND)
              && TlsServerEndpoint.TLS_SERVER_END_POINT.equals(
                  first.getGs2Header().getChannelBindingName());
    };
  }

  /** The server's own proof if the client's is right, and nothing if it is not. */
  public Optional<String> conclude(String message) {
    Matcher last = LAST_MESSAGE.matcher(message);
    if (!last.matches() || !last.group(1).equals(expected)) {
      throw malformed("the nonce or the channel binding does not match");
    }
    if (!ScramFunctions.verifyClientProof(
        SCRAM_SHA_256,
        ScramVerifier.decode(last.group(2)),
        ScramVerifier.decode(verifier.storedKey()),
        transcript)) {
      return Optional.empty();
    }
    byte[] signature =
        ScramFunctions.serverSignature(
            SCRAM_SHA_256, ScramVerifier.decode(verifier.serverKey()), transcript);
    return Optional.of(new ServerFinalMessage(signature).toString());
  }

  private static SqlException malformed(String why) {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed SCRAM message: " + why);
  }
}
