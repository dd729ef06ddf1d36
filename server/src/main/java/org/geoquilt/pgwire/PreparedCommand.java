package org.geoquilt.pgwire;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.pgwire.MessageWriter.Signal;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.session.Command;
import org.geoquilt.session.Session;
import org.geoquilt.session.state.SessionMemory;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.session.system.CatalogType;
import org.geoquilt.sql.planner.StatementDescription;

/**
 * What a Parse message leaves: a command and the parameter types that the client declared. It is
 * planned anew for each set of values, which keeps it right when tables change and lets constants
 * prune tiles.
 */
final class PreparedCommand {
  static final String RESULT_TYPE_CHANGED = "cached plan must not change result type";

  private static final Map<Integer, Type> TYPES =
      Arrays.stream(Type.values()).collect(Collectors.toMap(Type::oid, type -> type));

  private final Session session;
  private final Command command;
  private final List<Integer> declaredOids;

  private final int parameterCount;

  /** Settled when they are first needed. */
  private List<Type> parameterTypes;

  /** What a client is told of a column. */
  private record Heading(String name, Type type, int modifier) {
    Heading(Column column) {
      this(
          column.name(),
          column.type() == Type.UNKNOWN ? Type.TEXT : column.type(),
          CatalogType.modifier(column));
    }
  }

  /** As first described or returned. A client may decode and label all later results by them. */
  private List<Heading> headings;

  /** Its name and its portals, which may outlive that. It counts as long as any of them lasts. */
  private int holders = 1;

  private boolean deallocated;

  /** If it is an EXECUTE, the statement that it calls and the SQL of the arguments; else null. */
  private PreparedCommand callee;

  private List<String> arguments;

  PreparedCommand(Session session, Command command, List<Integer> declaredOids) {
    this.session = session;
    this.command = command;
    this.declaredOids = List.copyOf(declaredOids);
    parameterCount = Math.max(declaredOids.size(), command.parameterCount());
  }

  /** Returns what a Parse message makes of an EXECUTE of this statement. */
  PreparedCommand calledWith(List<String> values) {
    PreparedCommand call = new PreparedCommand(session, command, declaredOids);
    call.callee = this;
    call.arguments = values;
    return call;
  }

  Command command() {
    return command;
  }

  /** Binds the values of some SQL expressions. */
  Portal execute(List<String> values, FormatCodes resultFormats) {
    session.expect(command);
    List<Type> types = parameterTypes == null ? description().parameters() : parameterTypes;
    if (deallocated) {
      throw new SqlException(
          SqlState.INVALID_STATEMENT_NAME, "the prepared statement has been deallocated");
    } else if (values.size() != types.size()) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "wrong number of parameters for prepared statement");
    }
    return open(values.isEmpty() ? List.of() : evaluate(values, types), resultFormats);
  }

  private List<Expr.Constant> evaluate(List<String> values, List<Type> types) {
    String casts =
        Streams.zip(
                values.stream(),
                types.stream(),
                (value, type) ->
                    "CAST(%s AS %s)".formatted(value, CatalogType.format(new Column("", type))))
            .collect(Collectors.joining(", "));
    StatementResult result =
        session.executeUndivided(
            session.interruptibly(() -> Command.parse("SELECT " + casts)).getFirst());
    try (BatchSource rows = ((StatementResult.Rows) result).source()) {
      Batch row = session.interruptibly(rows::next);
      if (row == null || row.size() != 1) {
        throw SqlException.unsupported("a set-returning function in an argument of EXECUTE");
      }
      return IntStream.range(0, types.size())
          .mapToObj(i -> new Expr.Constant(row.column(i).get(0), types.get(i)))
          .toList();
    }
  }

  private Portal open(List<Expr.Constant> parameters, FormatCodes resultFormats) {
    holders++;
    return new Portal(session, command, parameters, resultFormats, this);
  }

  /** Its name has been forgotten. */
  void deallocate() {
    deallocated = true;
    release();
  }

  /** One of its holders has ended. */
  void release() {
    if (--holders == 0) {
      session.memory().release(this);
    }
  }

  void describe(MessageWriter writer) {
    StatementDescription description = description();
    List<Type> types = callee == null ? parameterTypes : List.of();
    List<Integer> oids = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      oids.add(declaredType(i) == Type.UNKNOWN ? types.get(i).oid() : declaredOids.get(i));
    }
    writer.describeParameters(oids);
    if (command.returnsRows()) {
      requireSameColumns(description.columns());
      writer.describeRows(description, FormatCodes.TEXT);
    } else {
      writer.send(Signal.NO_DATA);
    }
  }

  /** Reads the values and formats that make up the rest of a Bind message. */
  Portal bind(FrontendMessage message) {
    session.expect(command);
    FormatCodes formats = FormatCodes.read(message);
    int count = message.unsignedShort();
    formats.requireFor(count);
    int expected = callee == null ? parameterCount : 0;
    if (count != expected) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies " + count + " parameters for " + expected);
    }
    if (count > 0 && parameterTypes == null) {
      inferIfPossible();
    }
    List<Supplier<Expr.Constant>> decoders = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      decoders.add(decoder(i, message.value(), formats.isBinary(i)));
    }
    // Nothing may stop the binding of a COMMIT, which has no parameters.
    List<Expr.Constant> parameters =
        decoders.isEmpty()
            ? List.of()
            : session.interruptibly(() -> decoders.stream().map(Supplier::get).toList());
    FormatCodes resultFormats = FormatCodes.read(message);
    message.requireEnd();
    return callee == null
        ? open(parameters, resultFormats)
        : callee.execute(arguments, resultFormats);
  }

  /**
   * Without inference, each use of an untyped parameter would give it a type of its own. A
   * statement that can be planned only with its values reads them like literals, which is right
   * only under the settings with which it was prepared.
   */
  private void inferIfPossible() {
    try {
      if (IntStream.range(0, parameterCount).anyMatch(i -> declaredType(i) == Type.UNKNOWN)) {
        description();
      }
    } catch (SqlException e) {
      boolean mayNeedValues =
          e.state() == SqlState.FEATURE_NOT_SUPPORTED || e.state() == SqlState.AMBIGUOUS_FUNCTION;
      if (!mayNeedValues
          || !command.preparedWith().stream().allMatch(session.timeSettings()::equals)) {
        throw e;
      }
    }
  }

  void requireSameColumns(List<Column> columns) {
    List<Heading> now = columns.stream().map(Heading::new).toList();
    if (headings != null && !headings.equals(now)) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, RESULT_TYPE_CHANGED);
    }
    if (headings == null) {
      session.memory().keep(this, SessionMemory.ofItems(now.size()));
      headings = now;
    }
  }

  /** Returns what decodes the value, which may take long. */
  private Supplier<Expr.Constant> decoder(int index, byte[] bytes, boolean binary) {
    Type type = declaredType(index);
    if (type == Type.UNKNOWN && (binary || parameterTypes != null)) {
      List<Type> inferred = parameterTypes == null ? description().parameters() : parameterTypes;
      type = index < inferred.size() ? inferred.get(index) : type;
    }
    Type known = type;
    if (bytes == null) {
      return () -> new Expr.Constant(null, known);
    }
    return () -> {
      Checkpoint.poll();
      return new Expr.Constant(
          binary
              ? BinaryFormat.read(known, bytes, 0, bytes.length)
              : TextFormat.parse(known, bytes, 0, bytes.length),
          known);
    };
  }

  /** With the tables as they are now. */
  StatementDescription description() {
    List<Type> known =
        parameterTypes != null
            ? parameterTypes
            : IntStream.range(0, declaredOids.size()).mapToObj(this::declaredType).toList();
    StatementDescription description = session.describe(command, known);
    if (parameterTypes == null) {
      session.memory().keep(this, (long) Long.BYTES * description.parameters().size());
    }
    parameterTypes = description.parameters();
    return description;
  }

  private Type declaredType(int index) {
    int oid = index < declaredOids.size() ? declaredOids.get(index) : 0;
    Type type = oid == 0 ? Type.UNKNOWN : TYPES.get(oid);
    if (type == null) {
      throw SqlException.unsupported("a parameter of the type with OID " + oid);
    }
    return type;
  }
}
