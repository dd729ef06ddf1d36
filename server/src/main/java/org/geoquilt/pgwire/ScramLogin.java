package org.geoquilt.pgwire;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.util.Optional;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.security.PreAuthConnections;
import org.geoquilt.security.ScramExchange;
import org.geoquilt.session.access.AccessControl;
import org.geoquilt.session.access.LoginClaim;
import org.geoquilt.session.state.GatewayServices;

/**
 * SASL with SCRAM-SHA-256: has a client prove its user's password, which itself never crosses the
 * connection.
 */
final class ScramLogin {

  private ScramLogin() {}

  /**
   * Throws 28P01, or 58000 if cut off, unless it does. The channel is as {@link ScramExchange}
   * takes it.
   */
  static AccessControl perform(
      GatewayServices services,
      InetAddress address,
      String name,
      String channel,
      DataInputStream input,
      MessageWriter writer,
      PreAuthConnections.PendingLogin stay)
      throws IOException {
    Catalog catalog = services.catalog();
    stay.identify(name);
    writer.offerMechanisms(ScramExchange.mechanisms(channel));
    FrontendMessage first = response(input);
    LoginClaim claim = stay.untimed(() -> LoginClaim.of(catalog, name));
    ScramExchange exchange = new ScramExchange(claim.user().verifier(), channel);
    writer.challenge(exchange.challenge(first.string(), first.sizedString()));
    Optional<String> proof = exchange.conclude(response(input).rest());
    claim.audit(catalog, address, proof.isPresent());
    services.logins().settle(address, name, proof.isPresent());
    writer.proof(proof.orElseThrow(claim::refusal));
    stay.noteProof();
    return new AccessControl(catalog, claim.user());
  }

  private static FrontendMessage response(DataInputStream input) throws IOException {
    if (input.readUnsignedByte() != 'p') {
      throw new ProtocolException("expected a SASL response");
    }
    return FrontendMessage.read(input, StartupMessage.MAX_BYTES);
  }
}
