package org.geoquilt.sql.analyzer;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.util.Litmus;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.Collations;
import org.geoquilt.sql.tree.OpaqueOperator;

/**
 * Key matching in grouping sets that have {@code COLLATE "C"}. The tree leaves that out, so two
 * expressions that PostgreSQL tells apart would be one key, and NULL in the same rows. They are
 * refused. All expressions are given as they were written.
 */
final class CollatedKeys {
  private record Spelt(SqlNode value, String collations) {
    boolean hasValueOf(Spelt other) {
      return value.equalsDeep(other.value, Litmus.IGNORE);
    }
  }

  private final Collations collations;
  private final UnaryOperator<SqlNode> expansion;
  private final List<Spelt> keys = new ArrayList<>();

  CollatedKeys(Collations collations, UnaryOperator<SqlNode> expansion) {
    this.collations = collations;
    this.expansion = expansion;
  }

  void addKey(SqlNode written) {
    Spelt key = spelt(written);
    refuseIf(
        keys.stream()
            .filter(key::hasValueOf)
            .anyMatch(other -> !key.collations.equals(other.collations)));
    keys.add(key);
  }

  /** For what is computed from the keys. It may put a further COLLATE around one. */
  void checkUse(SqlNode written) {
    if (written == null
        || written.getKind() == SqlKind.EXISTS
        || (written instanceof SqlIdentifier name && name.isStar())
        || OpaqueOperator.meaningOf(written) instanceof CallMeaning.Aggregation) {
      return;
    }
    Spelt use = spelt(written);
    Spelt key = keys.stream().filter(use::hasValueOf).findFirst().orElse(null);
    if (key != null) {
      refuseIf(!use.collations.startsWith(key.collations));
    } else if (written instanceof SqlCall call) {
      call.getOperandList().forEach(this::checkUse);
    }
  }

  private Spelt spelt(SqlNode written) {
    return new Spelt(
        VisibleColumns.unmerged(SelectNames.uncast(expansion.apply(written))),
        collations.spelling(written));
  }

  private static void refuseIf(boolean differs) {
    if (differs) {
      throw SqlException.unsupported("a key of grouping sets under more than one collation");
    }
  }
}
