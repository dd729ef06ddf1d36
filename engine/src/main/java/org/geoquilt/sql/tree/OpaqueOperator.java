package org.geoquilt.sql.tree;

import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlFunctionCategory;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSyntax;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.util.Optionality;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.sql.lexer.Token;

/**
 * An operator of which Calcite knows only whether it aggregates, and whether it is the same as
 * another. To Calcite every value has one type, so nothing is ever coerced: a nullable boolean,
 * which it accepts as a condition, a key and a column alike.
 */
public sealed interface OpaqueOperator {
  CallMeaning meaning();

  static RelDataType valueType(RelDataTypeFactory types) {
    return types.createTypeWithNullability(types.createSqlType(SqlTypeName.BOOLEAN), true);
  }

  /** The meaning of a call of an opaque operator; null for any other node. */
  static CallMeaning meaningOf(SqlNode node) {
    return node instanceof SqlCall call && call.getOperator() instanceof OpaqueOperator opaque
        ? opaque.meaning()
        : null;
  }

  /** Validates the operands of a call, and gives the one type. */
  static RelDataType typeOf(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
    SqlValidatorScope operandScope = scope.getOperandScope(call);
    call.getOperandList().forEach(operand -> validator.deriveType(operandScope, operand));
    return valueType(validator.getTypeFactory());
  }

  /** Anything but an aggregate. Calcite takes two of the same name to be the same. */
  final class Scalar extends SqlOperator implements OpaqueOperator {
    private final CallMeaning meaning;

    /** These are the tokens of its one call if that is a {@link WrittenCall}, or else none. */
    private final List<Token> written;

    public Scalar(String name, CallMeaning meaning) {
      this(name, meaning, List.of());
    }

    Scalar(String name, CallMeaning meaning, List<Token> written) {
      super(name, SqlKind.OTHER, 100, true, ReturnTypes.BOOLEAN_FORCE_NULLABLE, null, null);
      this.meaning = meaning;
      this.written = written;
    }

    @Override
    public SqlCall createCall(SqlLiteral qualifier, SqlParserPos position, SqlNode... operands) {
      return written.isEmpty()
          ? super.createCall(qualifier, position, operands)
          : new WrittenCall(this, List.of(operands), written);
    }

    @Override
    public CallMeaning meaning() {
      return meaning;
    }

    /** Calcite compares expressions by it, in quadratic loops that have no poll of their own. */
    @Override
    public String getName() {
      Checkpoint.poll();
      return super.getName();
    }

    @Override
    public SqlSyntax getSyntax() {
      return SqlSyntax.FUNCTION;
    }

    @Override
    public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
      return typeOf(validator, scope, call);
    }
  }

  /** An aggregate, with its FILTER and ordering among the operands. */
  final class Aggregator extends SqlAggFunction implements OpaqueOperator {
    private final CallMeaning.Aggregation meaning;

    Aggregator(String name, CallMeaning.Aggregation meaning) {
      super(
          name,
          null,
          SqlKind.OTHER_FUNCTION,
          ReturnTypes.BOOLEAN_FORCE_NULLABLE,
          null,
          null,
          SqlFunctionCategory.SYSTEM,
          false,
          false,
          Optionality.FORBIDDEN);
      this.meaning = meaning;
    }

    @Override
    public CallMeaning.Aggregation meaning() {
      return meaning;
    }

    @Override
    public RelDataType deriveType(SqlValidator validator, SqlValidatorScope scope, SqlCall call) {
      return typeOf(validator, scope, call);
    }
  }
}
