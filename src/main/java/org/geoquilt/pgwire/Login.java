package org.geoquilt.pgwire;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import org.geoquilt.catalog.Catalog;
import org.geoquilt.security.Lobby;
import org.geoquilt.security.ScramExchange;
import org.geoquilt.security.User;
import org.geoquilt.session.Access;

/** Has a client prove its user's password, which itself never crosses the connection. */
final class Login {

  private Login() {}

  /** Throws 28P01 unless it does. The channel is as {@link ScramExchange} takes it. */
  static Access perform(
      Catalog catalog,
      String name,
      String channel,
      DataInputStream input,
      Outbox outbox,
      Lobby.Stay stay)
      throws IOException {
    outbox.offerMechanisms(ScramExchange.mechanisms(channel));
    Message first = response(input);
    User user = stay.excusing(() -> Access.claimedBy(catalog, name));
    ScramExchange exchange = new ScramExchange(user.verifier(), channel);
    outbox.challenge(exchange.challenge(first.string(), first.sizedString()));
    outbox.proof(exchange.conclude(response(input).rest()).orElseThrow(() -> Access.refusal(name)));
    return new Access(catalog, user);
  }

  private static Message response(DataInputStream input) throws IOException {
    if (input.readUnsignedByte() != 'p') {
      throw new ProtocolException("expected a SASL response");
    }
    return Message.read(input, Startup.MAX_BYTES);
  }
}
