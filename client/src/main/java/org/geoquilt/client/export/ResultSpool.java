package org.geoquilt.client.export;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.function.Function;
import org.geoquilt.client.RowCounter;
import org.geoquilt.data.format.columns.ColumnBlock;

/**
 * The blocks of a result in a temporary file. One thread adds them, and then many read runs of the
 * rows.
 */
final class ResultSpool implements Closeable {
  private final FileChannel file;

  /** Where each block starts, and then where the last ends, in bytes and in rows. */
  private final LongArrayList positions = LongArrayList.of(0);

  private final LongArrayList firstRows = LongArrayList.of(0);

  ResultSpool(Path directory) throws IOException {
    file =
        FileChannel.open(
            Files.createTempFile(directory, ".geoquilt", ".rows"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  void add(byte[] block) throws IOException {
    for (ByteBuffer bytes = ByteBuffer.wrap(block); bytes.hasRemaining(); ) {
      file.write(bytes);
    }
    positions.add(positions.topLong() + block.length);
    firstRows.add(rows() + ColumnBlock.rowsOf(block));
  }

  long rows() {
    return firstRows.topLong();
  }

  /** Returns the first row of the block that has this one. */
  long startOfBlockAt(long row) {
    return firstRows.getLong(blockAt(row));
  }

  private int blockAt(long row) {
    int found = Arrays.binarySearch(firstRows.elements(), 0, firstRows.size(), row);
    return found >= 0 ? found : -found - 2;
  }

  /** Writes the rows from {@code from} up to, and without, {@code to}. */
  void replay(
      long from,
      long to,
      Function<byte[], ColumnBlock> parser,
      BlockWriter writer,
      RowCounter progress)
      throws IOException {
    for (int number = blockAt(from); from < to && firstRows.getLong(number) < to; number++) {
      ColumnBlock block = parser.apply(read(number));
      long first = firstRows.getLong(number);
      ColumnBlock own =
          BlockValues.slice(
              block, (int) Math.max(0, from - first), (int) Math.min(block.rows(), to - first));
      writer.write(own);
      progress.add(own.rows());
    }
  }

  private byte[] read(int block) throws IOException {
    long start = positions.getLong(block);
    byte[] bytes = new byte[(int) (positions.getLong(block + 1) - start)];
    for (ByteBuffer room = ByteBuffer.wrap(bytes); room.hasRemaining(); ) {
      if (file.read(room, start + room.position()) < 0) {
        throw new EOFException("the temporary file of the rows has been cut short");
      }
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
