package org.geoquilt.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.geoquilt.bench.mix.BenchServer;
import org.geoquilt.client.load.LoadTraining;
import org.geoquilt.node.command.CommandRunner;
import org.postgresql.Driver;

/**
 * The training run for the ahead-of-time cache of {@code load}, which the launcher makes. It needs
 * no cluster, and sees nothing of a user's. See journal/loads-by-column.md.
 */
public final class ClientTraining {
  /** These are the classes of the driver that any session may need. */
  private static final Pattern DRIVER_CLASSES =
      Pattern.compile("org/postgresql/(core|jdbc|copy|util|shaded)/.*\\.class");

  private static final String LOGIN_HASH = "HmacSHA256";
  private static final int LOGIN_ROUNDS = 4096;

  private ClientTraining() {}

  /** The argument is a directory for scratch files. */
  public static void main(String[] arguments)
      throws IOException, GeneralSecurityException, URISyntaxException {
    CommandRunner.commandLine(Main.COMMANDS).parseArgs("load", "t", "a.csv", "--label", "x");
    connectInVain();
    loadDriver();
    hashAsALoginDoes();
    LoadTraining.run(Path.of(arguments[0]));
  }

  /** The other end is this process itself, and hangs up at once. */
  private static void connectInVain() throws IOException {
    try (ServerSocket own = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      Thread.ofPlatform().daemon().start(() -> hangUp(own));
      List<String> address = List.of("127.0.0.1:" + own.getLocalPort());
      try (Connection _ = new BenchServer(address, "none", "none", "").open("training")) {
        throw new IllegalStateException("nobody can have answered");
      } catch (SQLException _) {
        // As intended.
      }
    }
  }

  private static void hangUp(ServerSocket own) {
    while (!own.isClosed()) {
      try (Socket _ = own.accept()) {
        // It is only closed.
      } catch (IOException _) {
        return;
      }
    }
  }

  private static void loadDriver() throws IOException, URISyntaxException {
    Path jar = Path.of(Driver.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (JarFile classes = new JarFile(jar.toFile())) {
      for (String name : classes.stream().map(JarEntry::getName).toList()) {
        try {
          if (DRIVER_CLASSES.matcher(name).matches()) {
            Class.forName(name.replaceFirst("\\.class$", "").replace('/', '.'));
          }
        } catch (ClassNotFoundException | LinkageError _) {
          // It needs an optional library.
        }
      }
    }
  }

  private static void hashAsALoginDoes() throws GeneralSecurityException {
    byte[] value = new byte[32];
    new SecureRandom().nextBytes(value);
    Mac mac = Mac.getInstance(LOGIN_HASH);
    mac.init(new SecretKeySpec(value, LOGIN_HASH));
    for (int round = 0; round < LOGIN_ROUNDS; round++) {
      value = mac.doFinal(value);
    }
  }
}
