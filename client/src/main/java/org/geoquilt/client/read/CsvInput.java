package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;

/** UTF-8 text under a header, separated by commas, tabs or semicolons. An empty field is NULL. */
final class CsvInput {
  private static final int SNIFFED_CHARACTERS = 1 << 16;
  private static final int MAX_ROW_CHARACTERS = 1 << 28;
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private CsvInput() {}

  static void read(InputStream in, InputOptions hints, RowVisitor visitor) throws IOException {
    LastByte source = new LastByte(in);
    BufferedReader text = decoded(source);
    String start = start(text);
    CsvDialect dialect = CsvDialect.of(start);
    try (CsvReader<CsvRecord> reader = open(text, dialect)) {
      PeekingIterator<CsvRecord> records = Iterators.peekingIterator(reader.iterator());
      // A record does not tell a blank line from an empty name in quotes.
      long blanks = start.lines().takeWhile(String::isBlank).count();
      while (blanks-- > 0 && records.hasNext() && isSpace(records.peek())) {
        records.next();
      }
      Iterators.advance(records, dialect.declared() ? 1 : 0);
      if (!records.hasNext()) {
        throw new IllegalArgumentException("it is empty");
      }
      List<String> names = records.next().getFields();
      ShapeColumns shape = ShapeColumns.find(names, hints);
      shape.announce(names.stream().map(name -> new Column(name, Type.UNKNOWN)).toList(), visitor);
      while (records.hasNext()) {
        CsvRecord record = records.next();
        // Under a header of one name, a blank line is a NULL.
        if (names.size() == 1 || !isBlank(record)) {
          InputRow row = row(record, names.size(), shape);
          if (!records.hasNext() && !source.endsLine()) {
            row = withoutLineEnd(row, record.getFields(), names.size(), shape);
          }
          visitor.row(row);
        }
      }
    } catch (CsvParseException e) {
      throw new IOException(Throwables.getRootCause(e).getMessage(), e);
    }
  }

  private static boolean isSpace(CsvRecord record) {
    return record.getFieldCount() == 1 && record.getField(0).isBlank();
  }

  private static boolean isBlank(CsvRecord record) {
    return record.getFieldCount() == 1 && record.getField(0).isEmpty();
  }

  /**
   * A last row without a line end that looks cut is no bad row to set aside: others are missing.
   */
  private static InputRow withoutLineEnd(
      InputRow row, List<String> fields, int width, ShapeColumns shape) {
    if (fields.size() > width) {
      return row;
    }
    if (fields.size() < width || shape.positions().contains(width - 1)) {
      try {
        var _ = row.shape().get();
        return row;
      } catch (SqlException e) {
        throw row.cutShort(e);
      }
    }
    return !fields.getLast().isEmpty()
        ? row.perhapsCutIn(width - 1 - shape.positions().size())
        : row;
  }

  /** Remembers how the bytes that were read so far end. */
  private static final class LastByte extends FilterInputStream {
    private byte last;

    LastByte(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = in.read(into, offset, length);
      last = count > 0 ? into[offset + count - 1] : last;
      return count;
    }

    boolean endsLine() {
      return last == '\n' || last == '\r';
    }
  }

  /** Without a byte order mark. */
  private static BufferedReader decoded(InputStream in) throws IOException {
    // No value may hold a NUL, so bytes that are not UTF-8 make a bad row, which has a line number.
    CharsetDecoder decoder =
        UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\0");
    BufferedReader text = new BufferedReader(new InputStreamReader(in, decoder));
    text.mark(1);
    if (text.read() != BYTE_ORDER_MARK) {
      text.reset();
    }
    return text;
  }

  /** Takes nothing from the text. */
  private static String start(BufferedReader text) throws IOException {
    CharBuffer start = CharBuffer.allocate(SNIFFED_CHARACTERS);
    text.mark(SNIFFED_CHARACTERS);
    while (start.hasRemaining() && text.read(start) >= 0) {
      // A read may stop short.
    }
    text.reset();
    return start.flip().toString();
  }

  private static CsvReader<CsvRecord> open(BufferedReader text, CsvDialect dialect) {
    return CsvReader.builder()
        .fieldSeparator(dialect.separator())
        .quoteCharacter(dialect.quote())
        .allowUnclosedQuote(false)
        .skipEmptyLines(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(MAX_ROW_CHARACTERS)
        .build(
            CsvRecordHandler.of(
                limits ->
                    limits.maxFieldSize(MAX_ROW_CHARACTERS).maxRecordSize(MAX_ROW_CHARACTERS)),
            text);
  }

  private static InputRow row(CsvRecord record, int width, ShapeColumns shape) {
    String place = "line " + record.getStartingLineNumber();
    List<String> fields = record.getFields();
    Supplier<String> original = () -> String.join("\t", fields);
    if (fields.size() == width) {
      return shape.row(place, Lists.transform(fields, Strings::emptyToNull), original);
    }
    Supplier<Geometry> failure =
        () -> {
          throw InputRow.bad(
              "it has %d fields, and the header has %d".formatted(fields.size(), width));
        };
    return new InputRow(place, List.of(), failure, original);
  }
}
