package org.geoquilt.operator.exchange;

import java.util.List;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.plan.Exchange;

/**
 * What one task of an {@link Exchange.Write} tells the gateway.
 *
 * @param bytes of each partition of its shuffle file; none if it made no file
 * @param rows of each partition, if they are ranges
 * @param edition drawn anew whenever a file is filled
 * @param inline its encoded batches, if it made no file
 * @param sample evenly spaced keys, for a range partitioning that has no bounds yet
 */
record WriteReport(
    String worker,
    KeyRanges ranges,
    Exchange.Size size,
    long[] bytes,
    long[] rows,
    long edition,
    List<byte[]> inline,
    List<Batch> sample) {
  private static final RecordCodec<WriteReport> CODEC = RecordCodec.of(WriteReport.class);

  static WriteReport of(Batch row) {
    return CODEC.decode((byte[]) row.column(0).get(0));
  }

  Batch asRow() {
    return new Batch(1, List.of(new ObjectVector(new Object[] {CODEC.encode(this)})));
  }

  boolean hasFile() {
    return bytes.length > 0;
  }

  WriteReport withoutInlineRows() {
    return new WriteReport(worker, ranges, size, bytes, rows, edition, List.of(), sample);
  }
}
