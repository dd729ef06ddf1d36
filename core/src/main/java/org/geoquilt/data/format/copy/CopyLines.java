package org.geoquilt.data.format.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CharSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** The lines of one COPY FROM. */
final class CopyLines {
  /** Parsed, a line of geometry takes a few times its length. */
  static final int MAX_LINE_BYTES = (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 4);

  private final LineReader lines;

  CopyLines(InputStream input, CopyOptions options) {
    lines =
        new LineReader(inUtf8(input, options.encoding()), CopyFormat.of(options), MAX_LINE_BYTES);
  }

  private static InputStream inUtf8(InputStream input, Charset encoding) {
    if (encoding.equals(UTF_8)) {
      return input;
    }
    CharSource text =
        new CharSource() {
          @Override
          public Reader openStream() {
            return new InputStreamReader(input, encoding.newDecoder());
          }
        };
    try {
      return text.asByteSource(UTF_8).openStream();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  LineReader reader() {
    return lines;
  }

  static RuntimeException explain(IOException failure) {
    return failure instanceof CharacterCodingException
        ? new SqlException(SqlState.INVALID_ENCODING, "the data has a byte that its encoding lacks")
        : new UncheckedIOException(failure);
  }
}
