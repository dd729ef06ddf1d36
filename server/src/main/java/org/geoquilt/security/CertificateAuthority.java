package org.geoquilt.security;

import com.google.common.net.InetAddresses;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.zookeeper.util.PemReader;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.geoquilt.storage.disk.DurableFiles;

/** Issues one cluster's certificates. Whoever can read its directory can join that cluster. */
public record CertificateAuthority(Path directory) {
  /** The longest that all browsers accept. */
  public static final int DEFAULT_DAYS = 825;

  public static final Duration OWN_LIFE = Duration.ofDays(20 * 365);

  /** For machines whose clocks are behind. */
  private static final Duration BACKDATING = Duration.ofDays(7);

  private static final Pattern HOST = Pattern.compile("[\\p{Alnum}:][\\p{Alnum}.:-]*");

  /** Where it puts those of a machine. */
  public Certificates of(String host) {
    return new Certificates(directory.resolve(host));
  }

  /**
   * Gives a machine a new key and certificate, after founding the authority if there is none.
   *
   * @param names the host names and addresses by which clients know the machine
   */
  public Certificates issue(List<String> names, Duration life) throws IOException {
    if (!names.stream().allMatch(HOST.asMatchPredicate())) {
      throw new IllegalArgumentException("these are not all host names or addresses: " + names);
    }
    Certificates issued = of(names.getFirst());
    Files.createDirectories(issued.directory());
    try {
      if (!Files.exists(file())) {
        createRoot();
      }
      X509Certificate own = Certificates.first(file());
      KeyPair keys = newKeys();
      PrivateKey signer = PemReader.loadPrivateKey(file().toFile(), Optional.empty());
      Secrets.save(
          issued.member(), pem(keys) + sign(member(own, keys.getPublic(), names, life), signer));
      Secrets.save(
          issued.secretFile(),
          HexFormat.of().formatHex(Secrets.sign(Files.readString(file()), "calls")));
      publishTo(issued);
      return issued;
    } catch (GeneralSecurityException | OperatorCreationException failure) {
      throw new IOException("cannot issue certificates from " + file(), failure);
    }
  }

  /**
   * Writes a machine's copy of the authority's certificate again, if a power loss has emptied it.
   */
  void mend(Certificates machine) {
    try {
      if (Files.exists(machine.authority()) && Files.size(machine.authority()) == 0) {
        publishTo(machine);
      }
    } catch (IOException | GeneralSecurityException failure) {
      throw new IllegalStateException("cannot restore the empty " + machine.authority(), failure);
    }
  }

  private void publishTo(Certificates machine) throws IOException, GeneralSecurityException {
    String own = pem("CERTIFICATE", Certificates.first(file()).getEncoded());
    DurableFiles.replace(machine.authority(), own, "rw-r--r--");
  }

  /** Forgets its key. The next certificate founds an authority that nobody trusts so far. */
  public void discard() throws IOException {
    Files.deleteIfExists(file());
  }

  private Path file() {
    return directory.resolve("authority.pem");
  }

  private void createRoot()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = newKeys();
    X500Name name = new X500Name("CN=Geoquilt cluster " + Secrets.random());
    X509v3CertificateBuilder builder =
        builder(name, name, keys.getPublic(), OWN_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    Secrets.save(file(), pem(keys) + sign(builder, keys.getPrivate()));
  }

  private static X509v3CertificateBuilder member(
      X509Certificate issuer, PublicKey key, List<String> names, Duration life)
      throws IOException, GeneralSecurityException {
    GeneralName[] known =
        Stream.concat(names.stream(), Stream.of(Certificates.MEMBER_NAME))
            .map(
                name ->
                    new GeneralName(
                        InetAddresses.isInetAddress(name)
                            ? GeneralName.iPAddress
                            : GeneralName.dNSName,
                        name))
            .toArray(GeneralName[]::new);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    X500Name issuerName = X500Name.getInstance(issuer.getSubjectX500Principal().getEncoded());
    return builder(issuerName, new X500Name("CN=Geoquilt member"), key, life)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(known))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getPublicKey()));
  }

  private static X509v3CertificateBuilder builder(
      X500Name issuer, X500Name subject, PublicKey key, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(Secrets.random(), 16),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(life)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String sign(X509v3CertificateBuilder builder, PrivateKey signer)
      throws IOException, OperatorCreationException {
    return pem(
        "CERTIFICATE",
        builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)).getEncoded());
  }

  private static String pem(KeyPair keys) throws IOException {
    return pem("PRIVATE KEY", keys.getPrivate().getEncoded());
  }

  private static String pem(String kind, byte[] content) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(kind, content));
    }
    return text.toString();
  }
}
