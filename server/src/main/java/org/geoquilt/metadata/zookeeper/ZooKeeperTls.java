package org.geoquilt.metadata.zookeeper;

import java.util.Map;
import java.util.Properties;
import org.apache.zookeeper.client.ZKClientConfig;
import org.geoquilt.security.Certificates;

/**
 * ZooKeeper's settings for mutual TLS. Membership is all that counts, so no host name is checked.
 */
final class ZooKeeperTls {
  private ZooKeeperTls() {}

  static void secure(ZKClientConfig client, Certificates certificates) {
    client.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
    client.setProperty(
        ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, "org.apache.zookeeper.ClientCnxnSocketNetty");
    settings(certificates)
        .forEach((name, value) -> client.setProperty("zookeeper.ssl." + name, value));
  }

  /** ZooKeeper turns most of these into system properties, so they hold for the whole process. */
  static void secure(Properties server, Certificates certificates) {
    server.put("secureClientPort", server.remove("clientPort"));
    server.put("secureClientPortAddress", server.remove("clientPortAddress"));
    server.put("serverCnxnFactory", "org.apache.zookeeper.server.NettyServerCnxnFactory");
    server.put("sslQuorum", "true");
    settings(certificates)
        .forEach(
            (name, value) -> {
              server.put("ssl." + name, value);
              server.put("ssl.quorum." + name, value);
            });
  }

  private static Map<String, String> settings(Certificates certificates) {
    return Map.of(
        "keyStore.location",
        certificates.member().toString(),
        "keyStore.type",
        "PEM",
        "trustStore.location",
        certificates.authority().toString(),
        "trustStore.type",
        "PEM",
        "protocol",
        Certificates.PROTOCOL,
        "enabledProtocols",
        Certificates.PROTOCOL,
        "clientAuth",
        "need",
        "hostnameVerification",
        "false");
  }
}
