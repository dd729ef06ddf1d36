package org.geoquilt.client.read;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.geoquilt.client.source.SourceFile;

/**
 * An ESRI Shapefile: the shapes of a {@code .shp}, each with the row of the {@code .dbf} that has
 * its number, in the system of the {@code .prj}.
 *
 * <p>The format has no checksum, but it states each record's number, length and type twice. A file
 * in which those disagree is refused as damaged.
 */
final class ShapefileInput {
  static final String MAGIC = "\0\0'\n";
  private static final int HEADER_BYTES = 100;
  private static final int RECORD_HEADER_BYTES = 8;
  private static final int SHAPE_TYPE_OFFSET = 32;
  private static final int BUFFER_BYTES = 1 << 16;

  private final FileChannel file;
  private final long size;

  /** The type of every shape that is not null. */
  private final int shapeType;

  /** The records' offsets from the .shx, or null. An editor moves a shape that grows to the end. */
  private final ByteBuffer index;

  private DataInputStream in;
  private long position;

  /** The format numbers records from 1, but some writers begin with 0. */
  private boolean numbersFromZero;

  private ShapefileInput(FileChannel file, ByteBuffer index) throws IOException {
    this.file = file;
    this.index = index;
    size = file.size();
    seek(SHAPE_TYPE_OFFSET);
    shapeType = Integer.reverseBytes(in.readInt());
    seek(HEADER_BYTES);
  }

  static void read(SourceFile source, InputOptions hints, RowVisitor visitor) throws IOException {
    SourceFile attributes =
        source.sidecar("dbf").orElseThrow(() -> new IOException("its .dbf file is missing"));
    int srid = hints.sridOfDefinition(source.sidecarText("prj"));
    String codePage = source.sidecarText("cpg");
    Charset encoding =
        codePage.isEmpty() || hints.overrulesEncodings()
            ? hints.encoding()
            : TextEncodings.named(codePage);
    try (FileChannel file = FileChannel.open(source.localPath());
        InputStream rows = attributes.bytes().openBufferedStream()) {
      new ShapefileInput(file, index(source))
          .features(new DbaseTable(rows, encoding), srid, visitor);
    }
  }

  private static ByteBuffer index(SourceFile source) throws IOException {
    Optional<SourceFile> index = source.sidecar("shx");
    return index.isEmpty()
        ? null
        : ByteBuffer.wrap(index.get().bytes().slice(HEADER_BYTES, Integer.MAX_VALUE).read());
  }

  private void features(DbaseTable table, int srid, RowVisitor visitor) throws IOException {
    visitor.heading(Heading.ofFeatures(table.fields()));
    for (long number = 1; number <= table.rows(); number++) {
      checkArgument(
          hasNext(), "it has %s shapes, and its .dbf has %s rows", number - 1, table.rows());
      byte[] shape = next(number);
      Optional<List<String>> values = table.next();
      if (values.isPresent()) {
        visitor.row(
            new InputRow(
                "feature " + number,
                values.get(),
                () -> ShapefileGeometry.decode(shape, srid),
                _ -> srid,
                values.get()::toString));
      }
    }
    checkArgument(!hasNext(), "it has more shapes than the %s rows of its .dbf", table.rows());
  }

  private boolean hasNext() {
    return index == null ? position < size : index.remaining() >= RECORD_HEADER_BYTES;
  }

  /** Offsets and lengths are counted in words of two bytes. */
  private byte[] next(long number) throws IOException {
    long entry = index == null ? 0 : index.getLong();
    long offset = index == null ? position : 2 * (entry >>> Integer.SIZE);
    if (offset != position) {
      seek(offset);
    }
    checkNumber(number, Integer.toUnsignedLong(in.readInt()));
    long length = 2 * Integer.toUnsignedLong(in.readInt());
    long listedLength = index == null ? length : 2 * Integer.toUnsignedLong((int) entry);
    // Some writers count the record's header in the index.
    checkArgument(
        listedLength == length || listedLength == length + RECORD_HEADER_BYTES,
        "it is damaged: shape %s has %s bytes, but %s by its .shx",
        number,
        length,
        listedLength);
    position += RECORD_HEADER_BYTES + length;
    if (position > size || length > Integer.MAX_VALUE) {
      throw new EOFException();
    }
    byte[] shape = new byte[(int) length];
    in.readFully(shape);
    checkType(number, shape);
    return shape;
  }

  private void checkNumber(long number, long stated) {
    numbersFromZero |= number == 1 && stated == 0;
    checkArgument(
        stated == (numbersFromZero ? number - 1 : number),
        "it or its .shx is damaged: shape %s has the record number %s",
        number,
        stated);
  }

  private void checkType(long number, byte[] shape) {
    boolean isNull = IntStream.range(0, shape.length).allMatch(at -> shape[at] == 0);
    checkArgument(
        shape.length >= Integer.BYTES
            && (isNull
                || ByteBuffer.wrap(shape).order(ByteOrder.LITTLE_ENDIAN).getInt() == shapeType),
        "it is damaged: shape %s is neither null nor of the file's type %s",
        number,
        shapeType);
  }

  private void seek(long offset) throws IOException {
    position = offset;
    InputStream rest = Channels.newInputStream(file.position(offset));
    in = new DataInputStream(new BufferedInputStream(rest, BUFFER_BYTES));
  }
}
