package org.geoquilt.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Throwables;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.geoquilt.client.read.Heading;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputOptions;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.RowVisitor;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;

/** A file for {@code geoquilt load}, after the first bytes by which its format is known. */
final class FileTarget implements Target, RowVisitor {
  /** A few bytes of Parquet may rightly hold billions of equal rows. */
  private static final int MAX_ROWS = 1000;

  private final byte[] magic;
  private final List<String> samples;
  private final Path file;
  private int rows;

  FileTarget(String magic, String... samples) {
    this.magic = magic.getBytes(ISO_8859_1);
    this.samples = List.of(samples);
    try {
      file = Files.createTempFile("fuzz", "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<byte[]> seeds() throws IOException {
    List<byte[]> seeds = new ArrayList<>();
    for (String sample : samples) {
      byte[] whole = Target.resource("client/" + sample);
      seeds.add(Arrays.copyOfRange(whole, magic.length, whole.length));
    }
    return seeds;
  }

  @Override
  public void run(byte[] input) throws IOException {
    rows = 0;
    Files.write(file, Bytes.concat(magic, input));
    try {
      new InputFile(file, new InputOptions(null, null, null, null)).read(this);
    } catch (IllegalArgumentException e) {
      if (!e.getMessage().startsWith(file + ": ")) {
        throw e;
      } else if (Throwables.getRootCause(e.getSuppressed()[0]) instanceof OutOfMemoryError huge) {
        throw huge;
      }
    }
  }

  @Override
  public void heading(Heading heading) {
    heading.fields().forEach(field -> Objects.requireNonNull(field.name()));
  }

  @Override
  public void row(InputRow row) {
    if (++rows > MAX_ROWS) {
      throw new IllegalArgumentException("that is enough");
    }
    try {
      Geometry shape = row.shape().get();
      if (shape != null) {
        Ewkb.write(shape);
      }
    } catch (SqlException _) {
      Objects.requireNonNull(row.original().get());
    }
  }

  @Override
  public void close() throws IOException {
    Files.delete(file);
  }
}
