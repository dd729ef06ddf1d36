package org.geoquilt.client.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.geoquilt.data.format.ListedName;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/**
 * The files of one table in a backup. Each is checked whenever it is read: it may have been hours
 * since the last time.
 */
record RowFiles(Path directory, String table, List<Manifest.Rows> files) {
  private static final int BUFFER_BYTES = 1 << 16;

  /** Reads them all, and returns the order of their rows if they have one. */
  RowOrder survey() throws IOException {
    RowOrder order = new RowOrder();
    write(
        OutputStream.nullOutputStream(),
        id -> {
          order.add(id);
          return 0;
        });
    return order;
  }

  /** Sends them as one COPY. */
  void load(Connection connection) throws IOException, SQLException {
    boolean numbered = files.getFirst().numbered();
    RowOrder order = numbered ? survey() : new RowOrder();
    String sql =
        "COPY %s FROM STDIN (FORMAT backup%s)"
            .formatted(
                ListedName.parse(table).sql(), numbered ? ", POSITIONS " + order.pack() : "");
    PGCopyOutputStream copy = new PGCopyOutputStream(connection.unwrap(PGConnection.class), sql);
    try {
      OutputStream out = new BufferedOutputStream(copy, BUFFER_BYTES);
      write(out, order::positionOf);
      out.flush();
    } catch (IOException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      copy.cancelCopy();
      throw e;
    }
    if (copy.endCopy() != files.stream().mapToLong(Manifest.Rows::count).sum()) {
      throw Manifest.damaged(directory.resolve(files.getFirst().file()));
    }
  }

  private void write(OutputStream out, LongUnaryOperator renumber) throws IOException {
    for (Manifest.Rows rows : files) {
      Path file = directory.resolve(rows.file());
      try (HashingInputStream hashed =
              new HashingInputStream(Hashing.sha256(), Files.newInputStream(file));
          InputStream text = new ZstdInputStream(hashed)) {
        if (copyLines(text, out, rows.numbered(), renumber) != rows.count()
            || !hashed.hash().toString().equals(rows.sha256())) {
          throw Manifest.damaged(file);
        }
      }
    }
  }

  /** Replaces the number that starts each line, if they are numbered, and counts the lines. */
  private static long copyLines(
      InputStream in, OutputStream out, boolean numbered, LongUnaryOperator renumber)
      throws IOException {
    byte[] bytes = new byte[BUFFER_BYTES];
    long lines = 0;
    long id = 0;
    boolean inId = numbered;
    for (int end = in.read(bytes); end >= 0; end = in.read(bytes)) {
      int unwritten = 0;
      for (int at = 0; at < end; at++) {
        if (inId && bytes[at] >= '0' && bytes[at] <= '9') {
          id = id * 10 + bytes[at] - '0';
          unwritten = at + 1;
          continue;
        }
        if (inId) {
          out.write(Long.toString(renumber.applyAsLong(id)).getBytes(US_ASCII));
          id = 0;
          inId = false;
        }
        if (bytes[at] == '\n') {
          out.write(bytes, unwritten, at + 1 - unwritten);
          unwritten = at + 1;
          lines++;
          inId = numbered;
        }
      }
      out.write(bytes, unwritten, end - unwritten);
    }
    return lines;
  }
}
