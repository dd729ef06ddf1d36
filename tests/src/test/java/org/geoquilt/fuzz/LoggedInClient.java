package org.geoquilt.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.geoquilt.fuzz.WireExchange.body;
import static org.geoquilt.fuzz.WireExchange.message;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;
import javax.net.SocketFactory;
import org.geoquilt.node.TestCluster;

/**
 * A client that has logged in to a real cluster, and then sends any bytes. Each input runs in a
 * transaction that is rolled back, with a time limit that it must obey.
 */
final class LoggedInClient implements AutoCloseable {
  private static final String LAST_WORD = "the last word";
  private static final byte[] BEFORE = message('Q', "BEGIN; SET LOCAL statement_timeout = 200");
  private static final byte[] AFTER =
      body(
          message('c'),
          message('S'),
          message('Q', "ROLLBACK"),
          message('Q', "DISCARD ALL"),
          message('Q', "DEALLOCATE \"" + LAST_WORD + "\""));

  private final TestCluster cluster = new TestCluster(3);
  private Connection connection;
  private Socket socket;
  private DataInputStream answers;

  /** Lets the driver log in, and then hands over its socket. */
  public static final class Sockets extends SocketFactory {
    private static volatile Socket last;

    @Override
    public Socket createSocket() {
      last = new Socket();
      return last;
    }

    @Override
    public Socket createSocket(String host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
      throw new UnsupportedOperationException();
    }
  }

  /** Sends whole messages, and reads all their answers. */
  void send(byte[] messages) throws IOException {
    if (connection == null) {
      logIn();
    }
    try {
      socket.getOutputStream().write(body(BEFORE, messages, AFTER));
      while (!readAnswer().contains(LAST_WORD)) {}
    } catch (EOFException | SocketException _) {
      hangUp();
    } catch (AssertionError finding) {
      hangUp();
      throw finding;
    }
  }

  private String readAnswer() throws IOException {
    int type = answers.readUnsignedByte();
    int length = answers.readInt() - Integer.BYTES;
    if (type != 'E') {
      answers.skipNBytes(length);
      return "";
    }
    byte[] error = answers.readNBytes(length);
    WireExchange.requireClean(error);
    return new String(error, UTF_8);
  }

  private void logIn() throws IOException {
    Properties properties = new Properties();
    properties.setProperty("socketFactory", Sockets.class.getName());
    properties.setProperty("sslmode", "disable");
    try {
      connection = DriverManager.getConnection(cluster.url(1), properties);
      if (socket == null) {
        connection.createStatement().execute(new String(Target.resource("sql/tables.sql"), UTF_8));
      }
    } catch (SQLException e) {
      throw new IOException(e);
    }
    socket = Sockets.last;
    answers = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  private void hangUp() throws IOException {
    if (connection != null) {
      socket.close();
      connection = null;
    }
  }

  @Override
  public void close() throws IOException {
    hangUp();
    cluster.close();
  }
}
