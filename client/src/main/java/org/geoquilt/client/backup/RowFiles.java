package org.geoquilt.client.backup;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.geoquilt.data.format.ListedName;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/**
 * The files of one table in a chain of backups. Each is checked whenever it is read: it may have
 * been hours since the last time.
 */
record RowFiles(String table, List<BackupChain.File> files) {
  private static final int BUFFER_BYTES = 1 << 16;

  /** A line that is given this number is not copied. */
  private static final long LEFT_OUT = Long.MIN_VALUE;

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
    boolean numbered = files.getFirst().rows().numbered();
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
    requireAll(copy.endCopy());
  }

  private void requireAll(long rows) throws IOException {
    if (rows != Manifest.Rows.total(Lists.transform(files, BackupChain.File::rows))) {
      throw files.getFirst().damaged();
    }
  }

  /** Writes the rows that no file removes. */
  private void write(OutputStream out, LongUnaryOperator renumber) throws IOException {
    long[] removed = removedIds();
    long[] skipped = {0};
    long lines = 0;
    for (BackupChain.File file : filesOf(Manifest.Rows.Kind.STORED)) {
      lines += file.rows().count();
      copy(
          file,
          out,
          id -> {
            boolean isRemoved = Arrays.binarySearch(removed, id) >= 0;
            skipped[0] += isRemoved ? 1 : 0;
            return isRemoved ? LEFT_OUT : renumber.applyAsLong(id);
          });
    }
    requireAll(lines - skipped[0]);
  }

  /** No id is stored twice in a chain, so it does not matter in which link a row is removed. */
  private long[] removedIds() throws IOException {
    LongStream.Builder ids = LongStream.builder();
    for (BackupChain.File file : filesOf(Manifest.Rows.Kind.REMOVED)) {
      copy(
          file,
          OutputStream.nullOutputStream(),
          id -> {
            ids.add(id);
            return LEFT_OUT;
          });
    }
    long[] sorted = ids.build().toArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private List<BackupChain.File> filesOf(Manifest.Rows.Kind kind) {
    return files.stream().filter(file -> file.rows().kind() == kind).toList();
  }

  private static void copy(BackupChain.File file, OutputStream out, LongUnaryOperator renumber)
      throws IOException {
    Manifest.Rows rows = file.rows();
    try (HashingInputStream hashed =
            new HashingInputStream(Hashing.sha256(), file.folder().read(rows.file()));
        InputStream text = new ZstdInputStream(hashed)) {
      if (copyLines(text, out, rows.numbered(), renumber) != rows.count()
          || !hashed.hash().toString().equals(rows.sha256())) {
        throw file.damaged();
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
    OutputStream line = out;
    for (int end = in.read(bytes); end >= 0; end = in.read(bytes)) {
      int unwritten = 0;
      for (int at = 0; at < end; at++) {
        if (inId && bytes[at] >= '0' && bytes[at] <= '9') {
          id = id * 10 + bytes[at] - '0';
          unwritten = at + 1;
          continue;
        }
        if (inId) {
          long number = renumber.applyAsLong(id);
          line = number == LEFT_OUT ? OutputStream.nullOutputStream() : out;
          line.write(Long.toString(number).getBytes(US_ASCII));
          id = 0;
          inId = false;
        }
        if (bytes[at] == '\n') {
          line.write(bytes, unwritten, at + 1 - unwritten);
          unwritten = at + 1;
          lines++;
          inId = numbered;
        }
      }
      line.write(bytes, unwritten, end - unwritten);
    }
    return lines;
  }
}
