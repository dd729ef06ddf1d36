package org.geoquilt.data.format.copy;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.geoquilt.data.format.columns.BlockColumn;
import org.geoquilt.data.format.columns.ColumnBlock;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;

/** Cuts the format {@code columns} into its blocks. The first is parsed at once. */
final class BlockCutter implements CopyPipeline.Cutter {
  private final CopyReader reader;
  private final InputStream input;
  private long rows;

  BlockCutter(CopyReader reader, InputStream input) {
    this.reader = reader;
    this.input = input;
  }

  @Override
  public boolean cut(CopyPipeline pipeline) {
    long before = rows;
    byte[] frame;
    try {
      frame = ColumnBlock.nextFrame(input, CopyLines.MAX_LINE_BYTES);
    } catch (IOException failure) {
      throw CopyLines.explain(failure);
    } catch (SqlException error) {
      throw reader.located(error, before + 1);
    }
    if (frame == null) {
      return false;
    }
    int count = Math.clamp(ColumnBlock.rowsOf(frame), 0, ColumnBlock.MAX_ROWS);
    rows += count;
    long bytes = frame.length + (long) Long.BYTES * count * (reader.columnCount() + 1);
    pipeline.parse(
        () -> parse(frame, before),
        Math.clamp(bytes, 0, Integer.MAX_VALUE),
        before == 0 || bytes >= CopyPipeline.MAX_PENDING_BYTES);
    return true;
  }

  private List<Batch> parse(byte[] frame, long before) {
    try {
      ColumnBlock block = ColumnBlock.parse(frame);
      return slices(block, reader.parse(block, before));
    } catch (SqlException error) {
      throw reader.located(error, before + 1);
    }
  }

  /**
   * Cuts the rows into batches no larger than those of text. An entry of a dictionary counts for
   * each row that uses it, since it will be stored for each.
   */
  private static List<Batch> slices(ColumnBlock block, Batch all) {
    long[] bytes = new long[block.rows()];
    for (BlockColumn column : block.columns()) {
      if (column instanceof BlockColumn.Bytes(int[] offsets, _, _)) {
        for (int row = 0; row < bytes.length; row++) {
          bytes[row] += offsets[row + 1] - offsets[row];
        }
      } else if (column instanceof BlockColumn.Dictionary(int[] ids, BlockColumn.Bytes entries)) {
        int[] offsets = entries.offsets();
        for (int row = 0; row < bytes.length; row++) {
          bytes[row] += ids[row] < 0 ? 0 : offsets[ids[row] + 1] - offsets[ids[row]];
        }
      }
    }
    List<Batch> slices = new ArrayList<>();
    for (int from = 0, to = 0; from < bytes.length; from = to) {
      int last = Math.min(bytes.length, from + Batch.targetRows(all.columns().size()));
      for (long size = 0; to < last && size < LineBatch.FULL_BYTES; to++) {
        size += bytes[to];
      }
      slices.add(all.slice(from, to));
    }
    return slices;
  }
}
