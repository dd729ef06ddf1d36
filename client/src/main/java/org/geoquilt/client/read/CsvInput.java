package org.geoquilt.client.read;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedReader;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;

/** Text under a header. An empty field is NULL, and a row without any value is skipped. */
final class CsvInput {
  private static final int SNIFFED_CHARACTERS = 1 << 16;
  private static final int MAX_ROW_CHARACTERS = 1 << 28;
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  /** Stands for a quoted empty field. No decoded text has half of a surrogate pair. */
  private static final String EMPTY_TEXT = String.valueOf(Character.MIN_LOW_SURROGATE);

  private CsvInput() {}

  /** The dialect is null unless something outside the file declares it. */
  static void read(
      InputStream in, Charset encoding, CsvDialect declared, InputOptions hints, RowVisitor visitor)
      throws IOException {
    LastCharacter source = new LastCharacter(decoded(in, encoding));
    BufferedReader text = withoutByteOrderMark(source);
    CsvLayout layout = CsvLayout.of(start(text), declared, hints);
    try (CsvReader<CsvRecord> reader = open(text, layout)) {
      reader.skipLines(layout.headerLine() - 1);
      Iterator<CsvRecord> all = reader.iterator();
      if (!all.hasNext()) {
        throw new IllegalArgumentException("it is empty");
      }
      List<String> names = List.copyOf(fields(all.next()));
      ShapeColumns shape = ShapeColumns.byName(names, hints);
      List<CsvRecord> first =
          ImmutableList.copyOf(Iterators.limit(all, shape.found() ? 0 : ShapeColumns.SAMPLED_ROWS));
      shape = shape.orByContent(first.stream().map(CsvInput::fields).toList());
      visitor.heading(
          shape.heading(
              names.stream().map(name -> new Column(name, Type.UNKNOWN)).toList(), layout));
      Iterator<CsvRecord> records = Iterators.concat(first.iterator(), all);
      while (records.hasNext()) {
        CsvRecord record = records.next();
        // Under a header of one name, a blank line is a NULL.
        if (names.size() == 1 || !isBlank(record)) {
          InputRow row = row(record, names, shape, hints.values().nulls());
          if (!records.hasNext() && !source.endsLine()) {
            row = withoutLineEnd(row, fields(record), names.size(), shape);
          }
          visitor.row(row);
        }
      }
    } catch (CsvParseException e) {
      throw new IOException(Throwables.getRootCause(e).getMessage(), e);
    }
  }

  private static boolean isBlank(CsvRecord record) {
    for (int at = 0; at < record.getFieldCount(); at++) {
      if (!record.getField(at).isBlank()) {
        return false;
      }
    }
    return true;
  }

  private static List<String> fields(CsvRecord record) {
    return Lists.transform(record.getFields(), CsvInput::text);
  }

  private static String text(String field) {
    return field.equals(EMPTY_TEXT) ? "" : field;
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

  /** Remembers how the text that was read so far ends. */
  private static final class LastCharacter extends FilterReader {
    private char last;

    LastCharacter(Reader in) {
      super(in);
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
      int count = in.read(into, offset, length);
      last = count > 0 ? into[offset + count - 1] : last;
      return count;
    }

    boolean endsLine() {
      return last == '\n' || last == '\r';
    }
  }

  private static Reader decoded(InputStream in, Charset encoding) {
    // No value may hold a NUL, so bytes that are no text make a bad row, which has a line number.
    CharsetDecoder decoder =
        encoding
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith("\0");
    return new InputStreamReader(in, decoder);
  }

  private static BufferedReader withoutByteOrderMark(Reader in) throws IOException {
    BufferedReader text = new BufferedReader(in);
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

  private static CsvReader<CsvRecord> open(BufferedReader text, CsvLayout layout) {
    FieldModifier emptyText =
        new FieldModifier() {
          @Override
          public String modify(long line, int position, boolean quoted, String field) {
            return quoted && field.isEmpty() && !layout.quotesAll() ? EMPTY_TEXT : field;
          }
        };
    return CsvReader.builder()
        .fieldSeparator(layout.separator())
        .quoteCharacter(layout.quote())
        .allowUnclosedQuote(false)
        .skipEmptyLines(false)
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(MAX_ROW_CHARACTERS)
        .build(
            CsvRecordHandler.of(
                limits ->
                    limits
                        .fieldModifier(emptyText)
                        .maxFieldSize(MAX_ROW_CHARACTERS)
                        .maxRecordSize(MAX_ROW_CHARACTERS)),
            text);
  }

  private static InputRow row(
      CsvRecord record, List<String> names, ShapeColumns shape, List<String> nulls) {
    String place = "line " + record.getStartingLineNumber();
    Supplier<String> original = () -> String.join("\t", fields(record));
    boolean isHeader =
        names.size() > 1
            && text(record.getField(0)).equals(names.getFirst())
            && fields(record).equals(names);
    if (record.getFieldCount() == names.size() && !isHeader) {
      List<String> values = new ArrayList<>(names.size());
      for (int at = 0; at < record.getFieldCount(); at++) {
        values.add(value(record.getField(at), nulls));
      }
      return shape.row(place, values, original);
    }
    Supplier<Geometry> failure =
        () -> {
          throw InputRow.bad(
              isHeader
                  ? "it repeats the header"
                  : "it has %d fields, and the header has %d"
                      .formatted(record.getFieldCount(), names.size()));
        };
    return new InputRow(place, List.of(), failure, original);
  }

  private static String value(String field, List<String> nulls) {
    String text = text(field);
    return field.isEmpty() || nulls.contains(text) ? null : text;
  }
}
