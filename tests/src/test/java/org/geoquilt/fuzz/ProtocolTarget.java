package org.geoquilt.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.geoquilt.fuzz.WireExchange.body;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.type.Geometries;

/**
 * The messages of a client that has logged in. In an input each is a type, a length of one byte and
 * a body, so that a mutation rarely ends the connection; {@link LoginTarget} has wrong frames.
 */
final class ProtocolTarget implements Target {
  private static final String TYPES = "QPBDECHSFdcf";
  private static final short NONE = 0;
  private static final short ONE = 1;
  private static final short TWO = 2;

  private final LoggedInClient client = new LoggedInClient();

  @Override
  public List<byte[]> seeds() {
    byte[] point = Ewkb.write(Geometries.point(1, 2, 4326));
    return List.of(
        body(
            brief('P', "s", "SELECT $1, $2", TWO, 23, 16400),
            brief('D', 'S', "s"),
            brief('B', "p", "s", ONE, ONE, TWO, 4, 7, point.length, point, ONE, ONE),
            brief('D', 'P', "p"),
            brief('E', "p", 1),
            brief('E', "p", 0),
            brief('C', 'P', "p"),
            brief('C', 'S', "s"),
            brief('S')),
        body(
            brief('P', "", "SELECT $1", ONE, 1700),
            brief('B', "", "", NONE, ONE, 1, '7', NONE),
            brief('H'),
            brief('E', "", 0),
            brief('F', 1)),
        body(
            brief('Q', "COPY spots FROM STDIN CSV"),
            brief('d', "1,\"owl\",2,POINT(1 2)\n2,,".getBytes(UTF_8)),
            brief('d', ",\n".getBytes(UTF_8)),
            brief('c')),
        body(
            brief('Q', "COPY b FROM STDIN"),
            brief('d', "1\t\\N\t1.5\t\\x41\\n\n\\.\n".getBytes(UTF_8)),
            brief('f', "no")),
        body(
            brief('Q', "DECLARE c BINARY CURSOR FOR VALUES (1)"),
            brief('D', 'P', "c"),
            brief('Q', "FETCH 1 c")));
  }

  private static byte[] brief(char type, Object... fields) {
    byte[] body = body(fields);
    return body((char) TYPES.indexOf(type), (char) body.length, body);
  }

  @Override
  public void run(byte[] input) throws IOException {
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    for (int at = 0; at + 2 <= input.length; ) {
      char type = TYPES.charAt(Byte.toUnsignedInt(input[at]) % TYPES.length());
      int end = Math.min(input.length, at + 2 + Byte.toUnsignedInt(input[at + 1]));
      messages.write(WireExchange.message(type, Arrays.copyOfRange(input, at + 2, end)));
      at = end;
    }
    client.send(messages.toByteArray());
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}
