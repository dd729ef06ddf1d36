package org.geoquilt.cluster.warmup;

import static com.ongres.scram.common.ScramMechanism.SCRAM_SHA_256;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.StringPreparation;
import com.ongres.scram.common.exception.ScramParseException;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Base64;
import org.geoquilt.security.Accounts;
import org.geoquilt.security.Secrets;

/**
 * As much of a PostgreSQL client as a rehearsal needs: it logs in on loopback, sends statements and
 * drops their rows. A node's class path has no real driver, since what is not there cannot be
 * misused. An error of the server is an {@link IOException}. For one thread.
 */
public final class PracticeConnection implements AutoCloseable {
  private static final int PROTOCOL_3 = 3 << 16;
  private static final int PATIENCE_MILLIS = 120_000;

  /** Where a miniature cluster's gateway listens, and its administrator's password. */
  public record Login(int port, String password) {}

  private final Socket socket;
  private final DataInputStream in;
  private final DataOutputStream out;

  PracticeConnection(Login login) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), login.port);
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(PATIENCE_MILLIS);
      in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      logIn(login.password);
    } catch (IOException | RuntimeException failure) {
      socket.close();
      throw failure;
    }
  }

  private void logIn(String password) throws IOException {
    String user = Accounts.FIRST_ADMINISTRATOR;
    writeBody(
        body(
            PROTOCOL_3,
            "user",
            user,
            "database",
            "geoquilt",
            "options",
            "-c statement_timeout=60s",
            ""));
    await('R');
    String nonce = Secrets.random();
    String first = "n=*,r=" + nonce;
    byte[] greeting = ("n,," + first).getBytes(UTF_8);
    send('p', SCRAM_SHA_256.getName(), greeting.length, greeting);
    byte[] reply = await('R');
    String challenge = new String(reply, Integer.BYTES, reply.length - Integer.BYTES, UTF_8);
    try {
      ServerFirstMessage asked = ServerFirstMessage.parseFrom(challenge, nonce);
      String last = "c=biws,r=" + asked.getNonce();
      String proof = proof(password, asked, String.join(",", first, challenge, last));
      send('p', (last + ",p=" + proof).getBytes(UTF_8));
    } catch (ScramParseException failure) {
      throw new IOException(failure);
    }
    await('Z');
  }

  private static String proof(String password, ServerFirstMessage asked, String transcript) {
    byte[] salted =
        ScramFunctions.saltedPassword(
            SCRAM_SHA_256,
            StringPreparation.POSTGRESQL_PREPARATION,
            password.toCharArray(),
            Base64.getDecoder().decode(asked.getSalt()),
            asked.getIterationCount());
    byte[] key = ScramFunctions.clientKey(SCRAM_SHA_256, salted);
    byte[] signature =
        ScramFunctions.clientSignature(
            SCRAM_SHA_256, ScramFunctions.storedKey(SCRAM_SHA_256, key), transcript);
    return Base64.getEncoder().encodeToString(ScramFunctions.clientProof(key, signature));
  }

  /** Runs one statement, by the extended protocol or else the simple one. */
  void execute(String sql, boolean extended) throws IOException {
    if (extended) {
      short none = 0;
      send('P', "", sql, none);
      send('B', "", "", none, none, none);
      send('D', "P");
      send('E', "", 0);
      send('S');
    } else {
      send('Q', sql);
    }
    await('Z');
  }

  void copyIn(String sql, String rows) throws IOException {
    send('Q', sql);
    await('G');
    send('d', rows.getBytes(UTF_8));
    send('c');
    await('Z');
  }

  /** Passes over other messages, and returns the body of the next one of this type. */
  private byte[] await(char wanted) throws IOException {
    out.flush();
    while (true) {
      int type = in.readUnsignedByte();
      byte[] body = in.readNBytes(in.readInt() - Integer.BYTES);
      if (type == 'E') {
        throw new IOException(new String(body, UTF_8).replace('\0', ' '));
      } else if (type == wanted) {
        return body;
      }
    }
  }

  private void send(char type, Object... fields) throws IOException {
    out.writeByte(type);
    writeBody(body(fields));
  }

  private void writeBody(byte[] body) throws IOException {
    out.writeInt(Integer.BYTES + body.length);
    out.write(body);
  }

  private static byte[] body(Object... fields) {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    for (Object field : fields) {
      switch (field) {
        case String text -> body.write((text + '\0').getBytes(UTF_8));
        case Integer number -> body.writeInt(number);
        case Short number -> body.writeShort(number);
        default -> body.write((byte[]) field);
      }
    }
    return body.toByteArray();
  }

  @Override
  public void close() throws IOException {
    try (socket) {
      send('X');
      out.flush();
    }
  }
}
