package org.geoquilt.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.geoquilt.security.Certificates;

/** Mutual TLS for calls. A node without certificates never loads it, nor its native library. */
final class RpcTls {
  private RpcTls() {}

  static SslContext forServer(Certificates certificates) {
    File member = certificates.member().toFile();
    return build(
        SslContextBuilder.forServer(member, member).clientAuth(ClientAuth.REQUIRE), certificates);
  }

  static SslContext forClient(Certificates certificates) {
    File member = certificates.member().toFile();
    return build(SslContextBuilder.forClient().keyManager(member, member), certificates);
  }

  /** A caller checks that the certificate is a member's. The pings limit the handshake's time. */
  static ChannelHandler newHandler(SslContext context, Channel channel) {
    SslHandler handler;
    if (context.isServer()) {
      handler = context.newHandler(channel.alloc());
    } else {
      handler = context.newHandler(channel.alloc(), Certificates.MEMBER_NAME, -1);
      SSLParameters parameters = handler.engine().getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      handler.engine().setSSLParameters(parameters);
    }
    handler.setHandshakeTimeoutMillis(0);
    return handler;
  }

  private static SslContext build(SslContextBuilder context, Certificates certificates) {
    try {
      return context
          .trustManager(certificates.authority().toFile())
          .protocols(Certificates.PROTOCOL)
          .build();
    } catch (SSLException failure) {
      throw certificates.unusable(failure);
    }
  }
}
