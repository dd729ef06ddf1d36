package org.geoquilt.client.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.io.CharSource;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedInputStream;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;

/** Text under a header. An empty field is NULL, and a row without any value is usually skipped. */
final class CsvInput {
  private static final int SNIFFED_CHARACTERS = 1 << 16;
  private static final int MAX_ROW_CHARACTERS = 1 << 28;
  private static final Pattern LINE_NUMBER = Pattern.compile("(?<=line )\\d{1,18}");
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  /** Stands for a quoted empty field. No decoded text has half of a surrogate pair. */
  private static final String EMPTY_TEXT = String.valueOf(Character.MIN_LOW_SURROGATE);

  private final CsvLayout layout;
  private final InputFile file;
  private final InputOptions hints;

  /** These two are set once the header has been read. */
  private List<String> names;

  private ShapeColumns shape;

  private interface RowConsumer {
    void accept(InputRow row, List<String> fields, boolean isLastOfPiece);
  }

  private CsvInput(CsvLayout layout, InputFile file) {
    this.layout = layout;
    this.file = file;
    hints = file.hints();
  }

  static void read(InputStream in, Charset encoding, InputFile file, RowVisitor visitor)
      throws IOException {
    InputStream text = withoutByteOrderMark(inUtf8(in, encoding));
    CsvDialect declared = file.source().description().map(CsvDialect::of).orElse(null);
    CsvLayout layout = CsvLayout.of(start(text), declared, file.hints());
    new CsvInput(layout, file).readPieces(new CsvSplitter(text, layout), visitor);
  }

  /** The header and the first rows are parsed on this thread, and so is what cannot be cut. */
  private void readPieces(CsvSplitter pieces, RowVisitor visitor) throws IOException {
    int opening = 1 + ShapeColumns.SAMPLED_ROWS;
    Optional<CsvSplitter.Piece> piece = pieces.next(opening, opening);
    piece
        .map(first -> Reader.of(textOf(first)))
        .ifPresent(first -> parse(first, 0, (row, _, _) -> visitor.row(row), visitor::heading));
    Deque<CsvSplitter.Piece> latest = new ArrayDeque<>();
    while (piece.isPresent()) {
      latest.add(piece.get());
      while (latest.stream().skip(1).mapToInt(CsvSplitter.Piece::records).sum()
          >= CsvEnding.MOST_ROWS) {
        latest.remove();
      }
      piece = pieces.next(1, Integer.MAX_VALUE);
      piece.ifPresent(next -> visitor.block(new CsvBlock(next, layout, shape, this::rowsOf)));
    }
    readRest(pieces, latest, visitor);
  }

  private static String textOf(CsvSplitter.Piece piece) {
    return decode(piece.text(), 0, piece.text().length);
  }

  /** The latest pieces are parsed again only if the file lacks its last line end. */
  private void readRest(CsvSplitter pieces, Deque<CsvSplitter.Piece> latest, RowVisitor visitor) {
    LastCharacter rest = new LastCharacter(decoded(pieces.rest(), UTF_8));
    Queue<String> ends = EvictingQueue.create(CsvEnding.MOST_ROWS);
    parse(
        rest,
        pieces.lines(),
        (row, fields, isLast) -> {
          if (!isLast || rest.endsLine()) {
            ends.add(fields.getLast());
            visitor.row(row);
            return;
          }
          InputRow doubtful = withoutLineEnd(row, fields, names.size(), shape);
          if (fields.size() == names.size()) {
            requireUsualEnd(row, fields.getLast(), rest.last == layout.quote(), latest, ends);
          }
          visitor.row(doubtful);
        },
        visitor::heading);
  }

  /** A closing quote may be the first half of a doubled one, if the column's values have quotes. */
  private void requireUsualEnd(
      InputRow row,
      String last,
      boolean isClosed,
      Deque<CsvSplitter.Piece> latest,
      Queue<String> ends) {
    List<String> earlier = new ArrayList<>();
    for (CsvSplitter.Piece piece : latest) {
      parse(
          Reader.of(textOf(piece)),
          piece.linesBefore(),
          (_, fields, _) -> earlier.add(fields.getLast()),
          _ -> {});
    }
    earlier.addAll(ends);
    boolean mayBeCut =
        !isClosed || earlier.stream().anyMatch(value -> value.indexOf(layout.quote()) >= 0);
    if (mayBeCut && CsvEnding.looksCut(last, earlier)) {
      throw row.cutShort(
          InputRow.bad(
              "its last value is shorter than those of the rows before it; if it is whole, add a line end"));
    }
  }

  /** Any thread may call this, for a piece after the first. */
  private List<InputRow> rowsOf(String piece, long linesBefore) {
    List<InputRow> rows = new ArrayList<>();
    parse(Reader.of(piece), linesBefore, (row, _, _) -> rows.add(row), _ -> {});
    return rows;
  }

  private void parse(Reader piece, long linesBefore, RowConsumer rows, Consumer<Heading> headings) {
    try (CsvReader<CsvRecord> reader = open(piece, layout)) {
      Iterator<CsvRecord> records =
          linesBefore == 0 ? readHeader(reader, headings) : reader.iterator();
      while (records.hasNext()) {
        CsvRecord record = records.next();
        // Under a header of one name, a blank line is a NULL.
        if (names.size() == 1
            || (layout.keepsEmptyRows() && record.getFieldCount() == names.size())
            || !isBlank(record)) {
          rows.accept(row(record, linesBefore), fields(record), !records.hasNext());
        }
      }
    } catch (CsvParseException e) {
      String reason =
          LINE_NUMBER
              .matcher(
                  Objects.toString(Throwables.getRootCause(e).getMessage(), "it ends too soon"))
              .replaceAll(number -> Long.toString(linesBefore + Long.parseLong(number.group())));
      throw new UncheckedIOException(new IOException(reason, e));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the records after the header. */
  private Iterator<CsvRecord> readHeader(CsvReader<CsvRecord> reader, Consumer<Heading> headings) {
    reader.skipLines(layout.headerLine() - 1);
    Iterator<CsvRecord> all = reader.iterator();
    if (!all.hasNext()) {
      throw new IllegalArgumentException("it is empty");
    }
    CsvRecord header = all.next();
    if (names != null) {
      // The first piece is being parsed again, and other threads may be using the fields.
      return all;
    }
    names = List.copyOf(fields(header));
    shape = ShapeColumns.byName(names, file, layout);
    List<CsvRecord> first =
        ImmutableList.copyOf(Iterators.limit(all, shape.found() ? 0 : ShapeColumns.SAMPLED_ROWS));
    shape = shape.orByContent(first.stream().map(CsvInput::fields).toList());
    headings.accept(
        shape.heading(names.stream().map(name -> new Column(name, Type.UNKNOWN)).toList(), layout));
    return Iterators.concat(first.iterator(), all);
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

  /** No value may hold a NUL, so bytes that are no text make a bad row, which has a line number. */
  private static CharsetDecoder decoderOf(Charset encoding) {
    return encoding
        .newDecoder()
        .onMalformedInput(CodingErrorAction.REPLACE)
        .onUnmappableCharacter(CodingErrorAction.REPLACE)
        .replaceWith("\0");
  }

  private static Reader decoded(InputStream in, Charset encoding) {
    return new InputStreamReader(in, decoderOf(encoding));
  }

  /** Decodes UTF-8 as the whole file would be. */
  static String decode(byte[] bytes, int from, int to) {
    String text = new String(bytes, from, to - from, UTF_8);
    try {
      return text.indexOf('\uFFFD') < 0
          ? text
          : decoderOf(UTF_8).decode(ByteBuffer.wrap(bytes, from, to - from)).toString();
    } catch (CharacterCodingException e) {
      throw new IllegalStateException("it replaces what is malformed", e);
    }
  }

  private static InputStream inUtf8(InputStream in, Charset encoding) throws IOException {
    CharSource text =
        new CharSource() {
          @Override
          public Reader openStream() {
            return decoded(in, encoding);
          }
        };
    return encoding.equals(UTF_8) ? in : text.asByteSource(UTF_8).openStream();
  }

  private static InputStream withoutByteOrderMark(InputStream in) throws IOException {
    InputStream text = new BufferedInputStream(in);
    text.mark(BYTE_ORDER_MARK.length);
    if (!Arrays.equals(text.readNBytes(BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
      text.reset();
    }
    return text;
  }

  /** Takes nothing from the text. A character of Java's has at most three bytes. */
  private static String start(InputStream text) throws IOException {
    text.mark(3 * SNIFFED_CHARACTERS + 1);
    byte[] bytes = text.readNBytes(3 * SNIFFED_CHARACTERS + 1);
    text.reset();
    String start = decode(bytes, 0, bytes.length);
    return start.substring(0, Math.min(start.length(), SNIFFED_CHARACTERS));
  }

  private static CsvReader<CsvRecord> open(Reader text, CsvLayout layout) {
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

  private InputRow row(CsvRecord record, long linesBefore) {
    String place = "line " + (linesBefore + record.getStartingLineNumber());
    Supplier<String> original = () -> layout.lineOf(record.getFields(), EMPTY_TEXT);
    boolean isHeader =
        names.size() > 1
            && text(record.getField(0)).equals(names.getFirst())
            && fields(record).equals(names);
    if (record.getFieldCount() == names.size() && !isHeader) {
      List<String> values = new ArrayList<>(names.size());
      for (int at = 0; at < record.getFieldCount(); at++) {
        values.add(value(record.getField(at), hints.values().nulls()));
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
    return new InputRow(place, List.of(), failure, _ -> 0, original);
  }

  private static String value(String field, List<String> nulls) {
    String text = text(field);
    return field.isEmpty() || nulls.contains(text) ? null : text;
  }
}
