package org.geoquilt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.geoquilt.pgwire.ProtocolTest.KeptSockets;

/**
 * Sends messages in any order, on a connection that it takes over once the driver has logged in.
 */
public final class BareClient implements AutoCloseable {
  private static final short NONE = 0;

  private final Connection driver;
  private final Socket socket;
  private final DataInputStream input;
  private ByteArrayDataOutput unsent = ByteStreams.newDataOutput();

  public BareClient(String url) throws SQLException, IOException {
    driver = DriverManager.getConnection(url + "&socketFactory=" + KeptSockets.class.getName());
    socket = KeptSockets.last;
    input = new DataInputStream(socket.getInputStream());
  }

  public BareClient message(char type, Object... fields) {
    ByteArrayDataOutput body = ByteStreams.newDataOutput();
    for (Object field : fields) {
      switch (field) {
        case Short number -> body.writeShort(number);
        case Integer number -> body.writeInt(number);
        case byte[] bytes -> body.write(bytes);
        default -> body.write((field + "\0").getBytes(UTF_8));
      }
    }
    unsent.write(type);
    unsent.writeInt(Integer.BYTES + body.toByteArray().length);
    unsent.write(body.toByteArray());
    return this;
  }

  public BareClient parse(String statement, String sql) {
    return message('P', statement, sql, NONE);
  }

  public BareClient bind(String portal, String statement, String... values) {
    List<Object> fields = new ArrayList<>(List.of(portal, statement, NONE, (short) values.length));
    for (String value : values) {
      fields.addAll(List.of(value.length(), value.getBytes(UTF_8)));
    }
    fields.add(NONE);
    return message('B', fields.toArray());
  }

  /** Binds a portal to the unnamed statement. */
  public BareClient open(String portal, String sql, String... values) {
    return parse("", sql).bind(portal, "", values);
  }

  BareClient execute(String portal) {
    return message('E', portal, 0);
  }

  public List<String> query(String sql) throws IOException {
    return message('Q', sql).answers();
  }

  public List<String> sync() throws IOException {
    return message('S').answers();
  }

  /** The answers up to the next tag. No Sync is sent, so an implicit transaction stays open. */
  List<String> flush() throws IOException {
    return message('H').answersUpTo('C');
  }

  void send() throws IOException {
    socket.getOutputStream().write(unsent.toByteArray());
    unsent = ByteStreams.newDataOutput();
  }

  /** All that comes until the server hangs up. */
  String rest() throws IOException {
    return new String(input.readAllBytes(), UTF_8);
  }

  /** The rows, tags and SQLSTATEs up to ReadyForQuery. */
  private List<String> answers() throws IOException {
    return answersUpTo('Z');
  }

  private List<String> answersUpTo(char last) throws IOException {
    send();
    List<String> answers = new ArrayList<>();
    for (int type = 0; type != last; ) {
      type = input.readByte();
      byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
      String text = new String(body, UTF_8);
      switch (type) {
        case 'C' -> answers.add(text.replace("\0", ""));
        case 'E' -> answers.add(text.replaceFirst("(?s).*?\0C(.{5}).*", "$1"));
        case 'D' -> answers.add(row(ByteBuffer.wrap(body)));
        default -> {}
      }
    }
    return answers;
  }

  private static String row(ByteBuffer body) {
    StringJoiner row = new StringJoiner("|");
    for (int left = body.getShort(); left > 0; left--) {
      byte[] value = new byte[Math.max(0, body.getInt())];
      body.get(value);
      row.add(new String(value, UTF_8));
    }
    return row.toString();
  }

  @Override
  public void close() throws SQLException {
    driver.close();
  }
}
