package org.geoquilt.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReentrantLock;
import org.geoquilt.data.format.copy.ColumnPrinter;
import org.geoquilt.data.format.copy.CopyData;
import org.geoquilt.data.format.copy.CopyWriter;
import org.geoquilt.data.format.copy.OutputBuffer;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.runtime.Timers;
import org.geoquilt.session.TransactionStatus;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.system.CatalogType;
import org.geoquilt.sql.planner.ColumnOrigin;
import org.geoquilt.sql.planner.StatementDescription;

/**
 * A write buffer with back pressure: the server's messages. They gather in a buffer until they are
 * flushed or it is full; then the write blocks while the client does not read, which is the
 * back-pressure on its query.
 */
final class MessageWriter {
  private static final int FLUSH_BYTES = 1 << 16;

  /** The messages that have no body. */
  enum Signal {
    PARSE_COMPLETE('1'),
    BIND_COMPLETE('2'),
    CLOSE_COMPLETE('3'),
    COPY_DONE('c'),
    NO_DATA('n'),
    PORTAL_SUSPENDED('s');

    private final char type;

    Signal(char type) {
      this.type = type;
    }
  }

  private final OutputStream socket;
  private final Runnable hangUp;
  private final ReentrantLock writing = new ReentrantLock();
  private Duration patience = Duration.ZERO;
  private final OutputBuffer buffer = new OutputBuffer();

  /** Where the last whole message ends. What a failure left after it is never sent. */
  private int complete;

  private long flushes;

  /** A place between two messages. */
  record Position(long flushes, int offset) {}

  MessageWriter(OutputStream socket, Runnable hangUp) {
    this.hangUp = hangUp;
    this.socket = socket;
  }

  void send(Signal signal) {
    begin(signal.type);
    end();
  }

  /** How long a write may wait for a client that does not read. Zero is for ever. */
  void setPatience(Duration limit) {
    patience = limit;
  }

  void negotiateProtocol(int version, List<String> unknownOptions) {
    begin('v');
    buffer.putInt(version);
    buffer.putInt(unknownOptions.size());
    unknownOptions.forEach(this::putString);
    end();
  }

  void offerMechanisms(List<String> mechanisms) throws IOException {
    authentication(10, String.join("\0", mechanisms) + "\0\0");
    flush();
  }

  void challenge(String message) throws IOException {
    authentication(11, message);
    flush();
  }

  void proof(String message) {
    authentication(12, message);
  }

  private void authentication(int step, String data) {
    begin('R');
    buffer.putInt(step);
    buffer.put(data.getBytes(UTF_8));
    end();
  }

  void welcome(CancelKey key) {
    authentication(0, "");
    begin('K');
    buffer.putInt(key.processId());
    buffer.putInt(key.secret());
    end();
  }

  private void parameter(String name, String value) {
    begin('S');
    putString(name);
    putString(value);
    end();
  }

  void ready(Map<String, String> changedSettings, TransactionStatus status) throws IOException {
    changedSettings.forEach(this::parameter);
    begin('Z');
    buffer.putByte(
        switch (status) {
          case IDLE -> 'I';
          case IN_BLOCK -> 'T';
          case FAILED -> 'E';
        });
    end();
    flush();
  }

  /** The empty tag stands for an empty query. */
  void commandComplete(String tag) {
    begin(tag.isEmpty() ? 'I' : 'C');
    if (!tag.isEmpty()) {
      putString(tag);
    }
    end();
  }

  /** Answers an Execute. The tag is null if its limit of rows was reached. */
  void endExecution(String tag) {
    if (tag == null) {
      send(Signal.PORTAL_SUSPENDED);
    } else {
      commandComplete(tag);
    }
  }

  void describeParameters(List<Integer> oids) {
    begin('t');
    buffer.putShort(oids.size());
    oids.forEach(buffer::putInt);
    end();
  }

  void describeRows(StatementDescription rows, FormatCodes formats) {
    List<Column> columns = rows.columns();
    begin('T');
    buffer.putShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      Type type = column.type() == Type.UNKNOWN ? Type.TEXT : column.type();
      putString(column.name());
      ColumnOrigin origin = rows.origins().get(index);
      buffer.putInt(origin.equals(ColumnOrigin.NONE) ? 0 : (int) Oids.shown(origin.table()));
      buffer.putShort(origin.number());
      buffer.putInt(type.shown().oid());
      buffer.putShort(CatalogType.length(type));
      buffer.putInt(CatalogType.modifier(column));
      buffer.putShort(formats.isBinary(index) ? 1 : 0);
    }
    end();
  }

  void rows(Batch batch, List<Column> columns, FormatCodes formats) throws IOException {
    ColumnPrinter[] printers = new ColumnPrinter[columns.size()];
    for (int i = 0; i < printers.length; i++) {
      printers[i] = new ColumnPrinter(columns.get(i).type(), formats.isBinary(i), batch.column(i));
    }
    for (int row = 0; row < batch.size(); row++) {
      begin('D');
      ColumnPrinter.printFields(printers, row, buffer);
      end();
      flushIfFull();
    }
  }

  void beginCopyIn(int columns, boolean binary) throws IOException {
    beginCopy('G', columns, binary);
    flush();
  }

  void beginCopyOut(CopyWriter writer) {
    beginCopy('H', writer.columnCount(), writer.isBinary());
    if (writer.hasHeader()) {
      begin('d');
      writer.writeHeader(buffer);
      end();
    }
  }

  /** Drivers expect the binary format's signature in the first row's message. */
  void copyData(CopyData data, CopyWriter writer, long rowsBefore) throws IOException {
    int from = 0;
    if (writer.hasSignature() && rowsBefore == 0) {
      from = 1 + ByteBuffer.wrap(data.bytes()).getInt(1);
      begin(CopyData.MESSAGE_TYPE);
      writer.writeSignature(buffer);
      buffer.put(data.bytes(), 1 + Integer.BYTES, from);
      end();
    }
    if (data.length() - from < FLUSH_BYTES) {
      buffer.truncate(complete);
      buffer.put(data.bytes(), from, data.length());
      complete = buffer.size();
      flushIfFull();
    } else {
      flushBefore(data.bytes(), from, data.length());
    }
  }

  void endCopyOut(CopyWriter writer, long rows) {
    if (writer.hasSignature()) {
      begin('d');
      if (rows == 0) {
        writer.writeSignature(buffer);
      }
      writer.writeTrailer(buffer);
      end();
    }
    send(Signal.COPY_DONE);
  }

  void error(SqlException error) {
    report('E', "ERROR", error);
  }

  /** An error after which the connection is closed. */
  void fatal(SqlException error) throws IOException {
    report('E', "FATAL", error);
    flush();
  }

  void notice(Notice notice) {
    beginReport('N', notice.severity().name(), notice.state().code(), notice.message());
    buffer.putByte(0);
    end();
  }

  void flush() throws IOException {
    flushBefore(new byte[0], 0, 0);
  }

  /** Sends the buffer, and then some whole messages that need not be copied into it. */
  private void flushBefore(byte[] messages, int from, int to) throws IOException {
    buffer.truncate(complete);
    complete = 0;
    flushes++;
    if (patience.isZero()) {
      drain(messages, from, to);
      return;
    }
    Future<?> timeout = Timers.after(patience, hangUp);
    try {
      drain(messages, from, to);
    } finally {
      timeout.cancel(false);
    }
  }

  private void drain(byte[] messages, int from, int to) throws IOException {
    writing.lock();
    try {
      buffer.drainTo(socket);
      if (from < to) {
        socket.write(messages, from, to - from);
      }
    } finally {
      writing.unlock();
    }
  }

  /**
   * Tells the client what it knows already, as the protocol allows at any time, and returns false
   * if the connection is broken. For any thread.
   */
  boolean probe() {
    if (!writing.tryLock()) {
      return true;
    }
    try {
      MessageWriter beside = new MessageWriter(socket, hangUp);
      beside.parameter("integer_datetimes", "on");
      beside.flush();
      return true;
    } catch (IOException _) {
      return false;
    } finally {
      writing.unlock();
    }
  }

  Position position() {
    return new Position(flushes, complete);
  }

  /** Discards the messages after a position, unless a flush has come since. */
  boolean rewindTo(Position position) {
    if (position.flushes != flushes) {
      return false;
    }
    complete = position.offset;
    return true;
  }

  boolean isFlushed() {
    return complete == 0;
  }

  void flushIfFull() throws IOException {
    if (complete >= FLUSH_BYTES) {
      flush();
    }
  }

  private void beginCopy(char type, int columns, boolean binary) {
    begin(type);
    buffer.putByte(binary ? 1 : 0);
    buffer.putShort(columns);
    for (int column = 0; column < columns; column++) {
      buffer.putShort(binary ? 1 : 0);
    }
    end();
  }

  private void report(char type, String severity, SqlException error) {
    beginReport(type, severity, error.state().code(), error.getMessage());
    putField('H', error.hint());
    putField('W', error.context());
    ViolationFields.of(error).forEach(this::putField);
    if (error.getMessage().equals(PreparedCommand.RESULT_TYPE_CHANGED)) {
      // By this name of PostgreSQL's routine, drivers know to prepare again and retry.
      putField('R', "RevalidateCachedQuery");
    }
    buffer.putByte(0);
    end();
  }

  private void beginReport(char type, String severity, String code, String message) {
    begin(type);
    putField('S', severity);
    putField('V', severity);
    putField('C', code);
    putField('M', message);
  }

  private void putField(char code, String text) {
    if (text != null) {
      buffer.putByte(code);
      putString(text);
    }
  }

  private void putString(String text) {
    buffer.put(text.replace('\0', '?').getBytes(UTF_8));
    buffer.putByte(0);
  }

  private void begin(char type) {
    buffer.truncate(complete);
    buffer.beginMessage(type);
  }

  private void end() {
    buffer.endMessage(complete);
    complete = buffer.size();
  }
}
