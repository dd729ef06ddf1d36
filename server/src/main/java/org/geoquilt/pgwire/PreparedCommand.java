package org.geoquilt.pgwire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.pgwire.MessageWriter.Signal;
import org.geoquilt.session.Command;
import org.geoquilt.session.Session;
import org.geoquilt.sql.planner.StatementDescription;

/**
 * What a Parse message leaves: a command and the parameter types that the client declared. It is
 * planned anew for each set of values, which keeps it right when tables change and lets constants
 * prune tiles.
 */
final class PreparedCommand {
  static final String RESULT_TYPE_CHANGED = "cached plan must not change result type";

  private static final int BPCHAR_OID = 1042;
  private static final Map<Integer, Type> TYPES =
      Arrays.stream(Type.values()).collect(Collectors.toMap(Type::oid, type -> type));

  private final Session session;
  private final Command command;
  private final List<Integer> declaredOids;

  private StatementDescription description;

  /** As first described or returned. A client may decode all later results by them. */
  private List<Type> resultTypes;

  PreparedCommand(Session session, Command command, List<Integer> declaredOids) {
    this.session = session;
    this.command = command;
    this.declaredOids = List.copyOf(declaredOids);
  }

  void describe(MessageWriter writer) {
    List<Type> types = description().parameters();
    List<Integer> oids = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      oids.add(declaredType(i) == Type.UNKNOWN ? types.get(i).oid() : declaredOids.get(i));
    }
    writer.describeParameters(oids);
    if (command.returnsRows()) {
      requireSameTypes(description().columns());
      writer.describeRows(description().columns(), FormatCodes.TEXT);
    } else {
      writer.send(Signal.NO_DATA);
    }
  }

  /** Reads the values and formats that make up the rest of a Bind message. */
  Portal bind(FrontendMessage message) {
    session.pendingLabel().note(command);
    FormatCodes formats = FormatCodes.read(message);
    int count = message.unsignedShort();
    formats.requireFor(count);
    if (count < declaredOids.size()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies " + count + " parameters for " + declaredOids.size());
    }
    List<Expr.Constant> parameters = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      parameters.add(decode(i, message.value(), formats.isBinary(i)));
    }
    return new Portal(
        session, command, parameters, FormatCodes.read(message), this::requireSameTypes);
  }

  private void requireSameTypes(List<Column> columns) {
    List<Type> types = columns.stream().map(Column::type).toList();
    if (resultTypes != null && !resultTypes.equals(types)) {
      throw new SqlException(SqlState.FEATURE_NOT_SUPPORTED, RESULT_TYPE_CHANGED);
    }
    resultTypes = types;
  }

  private Expr.Constant decode(int index, byte[] bytes, boolean binary) {
    Type type = declaredType(index);
    if (type == Type.UNKNOWN && (binary || description != null)) {
      List<Type> inferred = description().parameters();
      type = index < inferred.size() ? inferred.get(index) : type;
    }
    if (bytes == null) {
      return new Expr.Constant(null, type);
    }
    Type known = type;
    return new Expr.Constant(
        binary
            ? BinaryFormat.read(type, bytes, 0, bytes.length)
            : session.inItsZone(() -> TextFormat.parse(known, bytes, 0, bytes.length)),
        type);
  }

  private StatementDescription description() {
    if (description == null) {
      List<Type> declared = new ArrayList<>();
      for (int i = 0; i < declaredOids.size(); i++) {
        declared.add(declaredType(i));
      }
      description = session.describe(command, declared);
    }
    return description;
  }

  private Type declaredType(int index) {
    int oid = index < declaredOids.size() ? declaredOids.get(index) : 0;
    Type type = oid == 0 ? Type.UNKNOWN : oid == BPCHAR_OID ? Type.TEXT : TYPES.get(oid);
    if (type == null) {
      throw SqlException.unsupported("a parameter of the type with OID " + oid);
    }
    return type;
  }
}
