package org.geoquilt.rpc;

import io.grpc.netty.shaded.io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.shaded.io.netty.handler.ssl.ClientAuth;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContext;
import io.grpc.netty.shaded.io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import javax.net.ssl.SSLException;
import org.geoquilt.security.Certificates;

/** Mutual TLS for calls. A node without certificates never loads it, nor its native library. */
final class RpcTls {
  private RpcTls() {}

  static SslContext forServer(Certificates certificates) {
    File member = certificates.member().toFile();
    return build(
        GrpcSslContexts.forServer(member, member).clientAuth(ClientAuth.REQUIRE), certificates);
  }

  static SslContext forClient(Certificates certificates) {
    File member = certificates.member().toFile();
    return build(GrpcSslContexts.forClient().keyManager(member, member), certificates);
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
