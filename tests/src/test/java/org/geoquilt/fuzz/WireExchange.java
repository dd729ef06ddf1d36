package org.geoquilt.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.regex.Pattern;

/** The bytes of PostgreSQL's protocol: making messages, and judging what comes back. */
final class WireExchange {
  /** What the server says of a failure that it caught but did not expect. */
  private static final Pattern UNCLEAN =
      Pattern.compile(
          "\0V(ERROR|FATAL)\0C(XX000\0M.*|53200\0M(the \\S+ is )?out of memory( on .*)?\0)");

  private WireExchange() {}

  static byte[] message(char type, Object... fields) {
    byte[] body = body(fields);
    return Bytes.concat(
        new byte[] {(byte) type}, Ints.toByteArray(Integer.BYTES + body.length), body);
  }

  static byte[] body(Object... fields) {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    for (Object field : fields) {
      switch (field) {
        case String text -> out.write((text + "\0").getBytes(UTF_8));
        case Integer number -> out.writeInt(number);
        case Short number -> out.writeShort(number);
        case Character letter -> out.write(letter);
        default -> out.write((byte[]) field);
      }
    }
    return out.toByteArray();
  }

  static void requireClean(byte[] answer) {
    UNCLEAN
        .matcher(new String(answer, ISO_8859_1))
        .results()
        .findFirst()
        .ifPresent(
            error -> {
              throw finding(error.group().replace('\0', ' '));
            });
  }

  /** Jazzer tells findings apart by their stack traces, and the real one is on another thread. */
  private static AssertionError finding(String error) {
    AssertionError finding = new AssertionError(error);
    String kind = error.replaceAll("[-\\d.]+|\".*\"", "");
    finding.setStackTrace(new StackTraceElement[] {new StackTraceElement(kind, "", null, 0)});
    return finding;
  }
}
