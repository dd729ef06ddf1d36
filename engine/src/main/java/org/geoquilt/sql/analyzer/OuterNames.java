package org.geoquilt.sql.analyzer;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.validate.DelegatingScope;
import org.apache.calcite.sql.validate.ListScope;
import org.apache.calcite.sql.validate.SelectScope;
import org.apache.calcite.sql.validate.SqlValidatorNamespace;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.sql.validate.SqlValidatorUtil;
import org.geoquilt.error.SqlException;
import org.geoquilt.sql.tree.ColumnAliases;
import org.geoquilt.sql.tree.ColumnNames;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.TableName;

/**
 * Resolution of correlated names: a look-up that goes on from a query to those around it. A
 * qualifier is an alias, or the {@link TableName#key} of a table with its schema.
 */
record OuterNames(SqlValidatorScope scope, NodeFactory nodes) {
  /** An item of FROM, so many scopes further out, and at a position there. */
  record Relation(SqlNode item, SqlValidatorNamespace namespace, int depth, int position) {
    String alias() {
      return SqlValidatorUtil.alias(item);
    }

    boolean has(String column) {
      return indexOf(column) >= 0;
    }

    /** Also if it has several columns of that name. */
    boolean offers(String column) {
      return has(column)
          || namespace.getRowType().getFieldNames().stream()
              .map(ColumnNames::shown)
              .anyMatch(column::equals);
    }

    int indexOf(String column) {
      return namespace.getRowType().getFieldNames().indexOf(column);
    }
  }

  /** A column that is not the query's own. */
  SqlNode column(SqlIdentifier name) {
    String column = name.names.getLast();
    List<Relation> found =
        name.isSimple()
            ? nearest(relation -> relation.offers(column))
            : nearest(relation -> isCalled(relation, name.names.getFirst()));
    if (found.stream().noneMatch(relation -> relation.offers(column))) {
      return OuterColumn.unresolved(name);
    } else if (found.size() > 1 && name.isSimple()) {
      SqlNode merged =
          ((Validator) scope.getValidator())
              .columns()
              .merging(found.stream().map(Relation::item).toList(), column)
              .orElseThrow(() -> VisibleColumns.ambiguous(column));
      return OuterColumn.merged(found.getFirst(), column, merged);
    } else if (found.size() > 1 || !found.getFirst().has(column)) {
      throw VisibleColumns.ambiguous(column);
    }
    return OuterColumn.of(found.getFirst(), column);
  }

  /** Tells {@link NodeFactory#mentions} which table a name means, in this query or around it. */
  void noteMention(SqlIdentifier name) {
    if (!nodes.mentions().isRecorded(name)) {
      return;
    }
    boolean isBareColumn = name.isSimple() && hasColumn(name);
    boolean isColumn = isBareColumn || !(name.isSimple() || name.isStar());
    Optional<SqlValidatorNamespace> meant =
        isBareColumn
            ? Optional.of(
                nearest(relation -> relation.offers(name.getSimple())).getFirst().namespace)
            : relation(shortened(name.names.getFirst()));
    meant
        .map(SqlValidatorNamespace::getTable)
        .map(table -> table.getQualifiedName().getLast())
        .ifPresent(
            table ->
                nodes.mentions().noteResolved(name, table, isColumn ? name.names.getLast() : null));
  }

  /** The qualifier without its schema, unless a nearer relation has that alias. */
  String shortened(String qualifier) {
    String alias = TableName.ofKey(qualifier).name();
    return relation(qualifier).isEmpty() || relation(qualifier).equals(relation(alias))
        ? alias
        : qualifier;
  }

  private boolean isCalled(Relation relation, String qualifier) {
    TableName name = TableName.ofKey(qualifier);
    return name.name().equals(relation.alias())
        && (name.schema() == null
            || (nodes.isUnaliased(relation.item) && relation.namespace.getTable() != null));
  }

  /** Those that are wanted, of the innermost query that has any. */
  private List<Relation> nearest(Predicate<Relation> wanted) {
    List<Relation> found = List.of();
    SqlValidatorScope level = scope;
    for (int depth = 0; found.isEmpty() && level instanceof DelegatingScope inner; depth++) {
      if (inner instanceof ListScope list) {
        Set<String> hidden = nodes.hiddenFrom(list.getNode());
        found =
            relations(list, depth)
                .filter(each -> !hidden.contains(each.alias()))
                .filter(wanted)
                .toList();
        refuseBeyondBrackets(list, wanted);
      }
      level = inner.getParent();
    }
    return found;
  }

  /** Those that have been validated. */
  private static Stream<Relation> relations(ListScope scope, int depth) {
    Validator validator = (Validator) scope.getValidator();
    List<SqlValidatorNamespace> children = scope.getChildren();
    return IntStream.range(0, children.size())
        .mapToObj(i -> new Relation(validator.itemOf(children.get(i)), children.get(i), depth, i))
        .filter(relation -> relation.item != null);
  }

  /**
   * A lateral relation in a nested join is given only that join's relations. A name of an earlier
   * one must not be looked for further out instead.
   */
  private static void refuseBeyondBrackets(ListScope level, Predicate<Relation> wanted) {

    if (level.getNode() instanceof SqlSelect select
        && !(level instanceof SelectScope)
        && relations(level.getValidator().getRawSelectScope(select), 0)
            .filter(each -> !level.getChildren().contains(each.namespace))
            .anyMatch(wanted)) {
      throw SqlException.unsupported("a lateral reference out of a nested join");
    }
  }

  /** Those of the nearest relation of this name, hidden ones included; none if there is no such. */
  List<String> columnsOf(String alias) {
    return relation(alias).map(found -> found.getRowType().getFieldNames()).orElse(List.of());
  }

  boolean isScalar(String alias) {
    return nearest(relation -> isCalled(relation, alias)).stream()
        .anyMatch(relation -> nodes.isScalar(relation.item));
  }

  /** If the relation is a table with column aliases, the names that its row type keeps. */
  Optional<List<String>> fieldsOfRenamedTable(String alias) {
    SqlNode node = relation(alias).map(SqlValidatorNamespace::getNode).orElse(null);
    if (node instanceof SqlSelect marked
        && !(node instanceof ColumnAliases)
        && columnsOf(alias).contains(ColumnNames.ROW_ID)) {
      node = SqlUtil.stripAs(marked.getFrom());
    }
    if (!(node instanceof ColumnAliases renaming)) {
      return Optional.empty();
    }
    SqlValidatorNamespace source = scope.getValidator().getNamespace(renaming.getFrom());
    return Optional.ofNullable(source.getTable())
        .filter(table -> !table.unwrap(UntypedTable.class).source.recursive())
        .map(table -> table.getRowType().getFieldNames());
  }

  private Optional<SqlValidatorNamespace> relation(String qualifier) {
    List<Relation> found = nearest(relation -> isCalled(relation, qualifier));
    return found.size() == 1 ? Optional.of(found.getFirst().namespace) : Optional.empty();
  }

  boolean hasColumn(SqlIdentifier name) {
    return !nearest(relation -> relation.offers(name.getSimple())).isEmpty();
  }
}
