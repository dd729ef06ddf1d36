package org.geoquilt.sql.analyzer;

import java.util.Collections;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.impl.AbstractTable;
import org.geoquilt.sql.tree.OpaqueOperator;

/** A table as Calcite's catalog holds it: every column has the one opaque type. */
final class UntypedTable extends AbstractTable {
  final SourceTable source;

  UntypedTable(SourceTable source) {
    this.source = source;
  }

  @Override
  public RelDataType getRowType(RelDataTypeFactory types) {
    return types.createStructType(
        Collections.nCopies(source.columns().size(), OpaqueOperator.valueType(types)),
        source.columns());
  }
}
