package org.geoquilt.client.export;

import com.google.common.collect.Iterables;
import com.google.common.io.CountingOutputStream;
import com.google.common.io.LittleEndianDataOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/**
 * Gives columns of a Parquet file their types after its rows were written. The library wants the
 * schema first, but a file stores it only at its end, which is {@code footer length "PAR1"}.
 */
final class ParquetFooter {
  private static final int MAGIC_BYTES = 4;

  private ParquetFooter() {}

  /** Writes the last bytes of a file, which hold its whole footer, with these types by name. */
  static void writeWithTypes(byte[] end, Map<String, LogicalType> types, OutputStream out)
      throws IOException {
    int lengthAt = end.length - MAGIC_BYTES - Integer.BYTES;
    int length = ByteBuffer.wrap(end).order(ByteOrder.LITTLE_ENDIAN).getInt(lengthAt);
    int footerAt = lengthAt - length;
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(end, footerAt, length));
    // The first element is the root, which is no column.
    for (SchemaElement column : Iterables.skip(footer.getSchema(), 1)) {
      if (types.containsKey(column.getName())) {
        column.setLogicalType(types.get(column.getName()));
      }
    }
    out.write(end, 0, footerAt);
    CountingOutputStream counted = new CountingOutputStream(out);
    Util.writeFileMetaData(footer, counted);
    new LittleEndianDataOutputStream(out).writeInt(Math.toIntExact(counted.getCount()));
    out.write(end, end.length - MAGIC_BYTES, MAGIC_BYTES);
  }
}
