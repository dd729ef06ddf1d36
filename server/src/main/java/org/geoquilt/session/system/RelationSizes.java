package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.gateway.Disclosure;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.metadata.version.Oids;

/**
 * {@code pg_table_size} and its like. A table's size is that of one copy of its segments, which the
 * workers are asked for. Indexes, views and sequences have no files, and so a size of 0.
 *
 * <p>Stored bytes depend on the values and places of all rows, and on where the tiles' borders lie,
 * which other tables' rows decide. So only a role that may see the layout gets them. Any other gets
 * an estimate from the count of rows that {@code pg_class} shows it, or NULL where that is hidden.
 */
record RelationSizes(SystemCatalog database) {
  /** An estimate is in whole pages of PostgreSQL. */
  private static final long PAGE_BYTES = 8192;

  /** An estimate takes this for a value whose length varies, as PostgreSQL's planner does. */
  private static final int VARYING_BYTES = 32;

  /** The bytes of a row's id and key. */
  private static final int ROW_BYTES = 16;

  /** Returns the size of the relation that the argument names or numbers. */
  Expr ofRelation(Expr relation) {
    Expr oid = oidOf(relation);
    List<Table> tables = storedTables().filter(table -> mayBe(oid, table)).toList();
    List<Long> sizes = sizes(tables);
    Stream<Object[]> stored =
        IntStream.range(0, tables.size())
            .mapToObj(at -> row(Oids.shown(tables.get(at).oid()), sizes.get(at)));
    // The first row that matches gives the answer.
    return lookUp(oid, Stream.concat(stored, zeros()));
  }

  /** Returns 0 for any relation, since an index is derived data that workers make at need. */
  Expr ofIndexes(Expr relation) {
    return lookUp(oidOf(relation), zeros());
  }

  /** Returns the sum of the sizes that the role may know. */
  Expr ofDatabase(Expr name) {
    long sum = sizes(storedTables().toList()).stream().mapToLong(n -> n == null ? 0 : n).sum();
    Object key = name.type() == Type.OID || name.type().isInteger() ? 5L : database.name();
    return lookUp(name, Stream.<Object[]>of(row(key, sum)));
  }

  private Expr oidOf(Expr relation) {
    return Expressions.cast(new OidAliases(database).regclass(relation), Type.OID);
  }

  private Stream<Table> storedTables() {
    return database.tables().stream().map(database::stored).filter(Table::storesRows);
  }

  private static boolean mayBe(Expr oid, Table table) {
    return !(oid instanceof Expr.Constant(Long only, Type _)) || only == Oids.shown(table.oid());
  }

  private Stream<Object[]> zeros() {
    return database.classes().map(each -> row(each.oid(), 0L));
  }

  private Expr lookUp(Expr key, Stream<Object[]> rows) {
    return new CatalogFunctions(database, List.of(key)).lookUp(Type.BIGINT, 1, rows);
  }

  /** An entry is null if the role may not know that size. */
  private List<Long> sizes(List<Table> tables) {
    return Disclosure.canSeeLayout(database.authority(), database.services().catalog()::latest)
        ? database.services().control().sizes(tables)
        : tables.stream().map(table -> database.mayCount(table) ? estimate(table) : null).toList();
  }

  private static Long estimate(Table table) {
    long width = ROW_BYTES;
    for (Column column : table.columns()) {
      int length = CatalogType.length(column.type());
      width += length < 0 ? VARYING_BYTES : length;
    }
    return Math.ceilDiv(table.rows() * width, PAGE_BYTES) * PAGE_BYTES;
  }
}
