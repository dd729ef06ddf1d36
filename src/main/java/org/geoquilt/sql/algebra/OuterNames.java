package org.geoquilt.sql.algebra;

import java.util.List;
import org.apache.calcite.runtime.CalciteException;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.validate.SqlNameMatchers;
import org.apache.calcite.sql.validate.SqlValidatorScope;

/** What the queries around one offer it: their columns, and their relations as whole rows. */
record OuterNames(SqlValidatorScope scope) {
  /** Those of the nearest relation of this name, hidden ones included; none if there is no such. */
  List<String> columnsOf(String alias) {
    SqlValidatorScope.ResolvedImpl found = new SqlValidatorScope.ResolvedImpl();
    scope.resolve(List.of(alias), SqlNameMatchers.withCaseSensitive(true), false, found);
    return found.count() == 1 ? found.only().rowType().getFieldNames() : List.of();
  }

  boolean hasColumn(SqlIdentifier name) {
    try {
      return scope.fullyQualify(name).identifier.names.size() > 1;
    } catch (CalciteException _) {
      return false;
    }
  }
}
