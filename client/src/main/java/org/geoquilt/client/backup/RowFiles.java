package org.geoquilt.client.backup;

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
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;

/**
 * The files of one table in a chain of backups. Each is checked whenever it is read: it may have
 * been hours since the last time.
 */
record RowFiles(String table, List<BackupChain.File> files) {
  private static final int BUFFER_BYTES = 1 << 16;

  /** A gateway takes about as many rows as so many threads can decompress and renumber. */
  private static final int MOST_READERS = 4;

  /** Reads them all, and returns the order of their rows if they have one. */
  RowOrder survey() throws IOException {
    Queue<RowOrder> ofFiles = new ConcurrentLinkedQueue<>();
    write(
        OutputStream.nullOutputStream(),
        () -> {
          RowOrder own = new RowOrder();
          ofFiles.add(own);
          return id -> {
            own.add(id);
            return RowEncoding.LEFT_OUT;
          };
        });
    RowOrder order = new RowOrder();
    ofFiles.forEach(order::addAll);
    return order;
  }

  /** Sends them as one COPY. */
  void load(Connection connection) throws IOException, SQLException {
    boolean numbered = encoding() != RowEncoding.TEXT;
    RowOrder order = numbered ? survey() : new RowOrder();
    String sql =
        "COPY %s FROM STDIN (FORMAT %s%s)"
            .formatted(
                ListedName.parse(table).sql(),
                encoding().copyFormat(),
                numbered ? ", POSITIONS " + order.pack() : "");
    PGCopyOutputStream copy = new PGCopyOutputStream(connection.unwrap(PGConnection.class), sql);
    try {
      // This stream also keeps the writes of several threads apart.
      OutputStream out = new BufferedOutputStream(copy, BUFFER_BYTES);
      write(out, () -> order::positionOf);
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

  private RowEncoding encoding() {
    return files.getFirst().rows().encoding();
  }

  private void requireAll(long rows) throws IOException {
    if (rows != Manifest.Rows.total(Lists.transform(files, BackupChain.File::rows))) {
      throw files.getFirst().damaged();
    }
  }

  /** Writes the rows that no file removes. Each file gets a numbering, which one thread uses. */
  private void write(OutputStream out, Supplier<LongUnaryOperator> numberings) throws IOException {
    long[] removed = removedIds();
    List<BackupChain.File> stored = filesOf(Manifest.Rows.Kind.STORED);
    LongAdder skipped = new LongAdder();
    BackupChain.readAll(
        stored,
        encoding().writesWholeRows() ? MOST_READERS : 1,
        file -> {
          LongUnaryOperator renumber = numberings.get();
          copy(
              file,
              out,
              id -> {
                if (Arrays.binarySearch(removed, id) < 0) {
                  return renumber.applyAsLong(id);
                }
                skipped.increment();
                return RowEncoding.LEFT_OUT;
              });
        });
    requireAll(stored.stream().mapToLong(file -> file.rows().count()).sum() - skipped.sum());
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
            return RowEncoding.LEFT_OUT;
          });
    }
    long[] sorted = ids.build().toArray();
    Arrays.sort(sorted);
    return sorted;
  }

  private List<BackupChain.File> filesOf(Manifest.Rows.Kind kind) {
    return files.stream().filter(file -> file.rows().kind() == kind).toList();
  }

  private void copy(BackupChain.File file, OutputStream out, LongUnaryOperator renumber)
      throws IOException {
    Manifest.Rows rows = file.rows();
    try (HashingInputStream hashed =
            new HashingInputStream(Hashing.sha256(), file.folder().read(rows.file()));
        InputStream plain = new ZstdInputStream(hashed)) {
      if (rows.encoding() != encoding()
          || encoding().copy(plain, out, renumber) != rows.count()
          || !hashed.hash().toString().equals(rows.sha256())) {
        throw file.damaged();
      }
    } catch (SqlException e) {
      throw e.state() == SqlState.OUT_OF_MEMORY ? new IOException(e.getMessage()) : file.damaged();
    }
  }
}
