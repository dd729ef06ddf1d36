package org.geoquilt.storage.format;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.fuzz.Target;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;

/**
 * A segment file, read in every way. It is tried as it is, and then with its checksums put right,
 * since otherwise hardly any input would get past them.
 */
public final class SegmentTarget implements Target {
  private static final int ROWS_READ = 100;

  @Override
  public List<byte[]> seeds() throws IOException {
    List<byte[]> seeds = new ArrayList<>();
    for (int seed = 0; seed < 8; seed++) {
      ByteArrayOutputStream file = new ByteArrayOutputStream();
      RandomRows.of(new Random(seed), seed, 1000, seed % 2 == 0)
          .part(1)
          .writeTo(KeyRanges.ALL, file);
      seeds.add(file.toByteArray());
    }
    return seeds;
  }

  @Override
  public void run(byte[] input) {
    for (byte[] file : List.of(input, sealed(input))) {
      try {
        read(new SegmentFile(MemorySegment.ofArray(file), "fuzzed"));
      } catch (SqlException _) {
        // Refused.
      }
    }
  }

  /** For a file of one block. */
  static byte[] sealed(byte[] input) {
    byte[] file = input.clone();
    ByteBuffer bytes = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    int trailer = file.length - Blocks.TRAILER_BYTES;
    long body = trailer < 0 ? -1 : bytes.getLong(trailer);
    if (body >= 0 && body <= trailer) {
      bytes.putInt((int) body, checksum(file, 0, (int) body));
      bytes.putInt(trailer + Long.BYTES, checksum(file, (int) body, trailer + Long.BYTES));
    }
    return file;
  }

  private static int checksum(byte[] bytes, int from, int to) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, from, to - from);
    return (int) checksum.getValue();
  }

  private static void read(SegmentFile segment) {
    int count = Math.min(segment.rows(), ROWS_READ);
    int[] rows = RowNumbers.range(0, count);
    segment.srids();
    segment.runBounds();
    segment.readBoxes(0, count, new double[4 * count]);
    if (segment.onlyPoints()) {
      segment.readPoints(rows, new double[count], new double[count]);
    }
    for (int row : rows) {
      segment.rowId(row);
      segment.firstRowFrom(segment.homeKey(row));
      if (segment.form(row) == SpatialForm.GIANT) {
        segment.footprint(row);
        segment.fragments(row);
      }
    }
    List<Type> types = segment.schema().ofTable().types();
    if (segment.schema().layer().isPresent()) {
      segment.versions().copy(0, count, new long[count], 0);
    }
    for (int column = 0; column < types.size(); column++) {
      if (types.get(column).storage() == Type.Storage.LONG) {
        if (count > 0 && segment.packed(column) != null) {
          segment.packed(column).values().copyWords(0, 1, new long[Long.SIZE]);
        }
      }
      Vector values = segment.read(column, rows);
      for (int row : rows) {
        values.get(row);
      }
    }
  }
}
