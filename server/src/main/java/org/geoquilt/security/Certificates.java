package org.geoquilt.security;

import com.ongres.scram.common.util.TlsServerEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.util.PemReader;

/**
 * The files by which one machine proves that it belongs to a cluster, and knows who else does.
 *
 * @param plain whether only ZooKeeper's connections are TLS. Those for calls then begin with a
 *     proof of the {@linkplain #secret secret}, and clients need no TLS
 */
public record Certificates(Path directory, boolean plain) {
  /** Every member's certificate has this name, so a node may change its address. */
  public static final String MEMBER_NAME = "member.geoquilt.invalid";

  /** The only version that nodes speak to each other. Clients may also use 1.2. */
  public static final String PROTOCOL = "TLSv1.3";

  /**
   * What a gateway shows to clients and browsers.
   *
   * @param hash of its certificate in base 64, to which a login can be bound
   */
  public record ServerTls(SSLContext context, String hash) {}

  public Certificates {
    directory = directory.toAbsolutePath();
  }

  public Certificates(Path directory) {
    this(directory, false);
  }

  Path secretFile() {
    return directory.resolve("secret");
  }

  /** The same on all machines of a cluster. */
  public String secret() {
    try {
      String secret = Files.readString(secretFile()).strip();
      if (secret.isEmpty()) {
        throw new IOException(secretFile() + " is empty");
      }
      return secret;
    } catch (IOException failure) {
      throw unusable(failure);
    }
  }

  /** The certificate of the cluster's authority. It is no secret, and clients need it too. */
  public Path authority() {
    return directory.resolve("ca.crt");
  }

  /** This machine's key and certificate. */
  public Path member() {
    return directory.resolve("member.pem");
  }

  /** Throws if the others would refuse these, since all that they would do is hang up. */
  public Certificates verified() {
    try {
      X509Certificate own = first(member());
      own.checkValidity();
      own.verify(first(authority()).getPublicKey());
      PemReader.loadPrivateKey(member().toFile(), Optional.empty());
      return this;
    } catch (IOException | GeneralSecurityException failure) {
      throw unusable(failure);
    }
  }

  /** From {@code front.pem}, where an operator may put a key and a chain that browsers trust. */
  public ServerTls serverTls() {
    Path own = directory.resolve("front.pem");
    Path file = Files.exists(own) ? own : member();
    try {
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(
          PemReader.loadKeyStore(file.toFile(), file.toFile(), Optional.empty()), new char[0]);
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(keys.getKeyManagers(), null, null);
      return new ServerTls(
          context, ScramVerifier.encode(TlsServerEndpoint.getChannelBindingHash(first(file))));
    } catch (IOException | GeneralSecurityException failure) {
      throw unusable(failure);
    }
  }

  static X509Certificate first(Path file) throws IOException, GeneralSecurityException {
    return PemReader.readCertificateChain(file.toFile()).stream()
        .findFirst()
        .orElseThrow(() -> new IOException(file + " holds no certificate"));
  }

  public IllegalStateException unusable(Exception cause) {
    return new IllegalStateException(
        "the certificates in " + directory + " cannot be used; see `geoquilt certificates`", cause);
  }
}
