package org.geoquilt.session;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Sequences;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.load.Load;
import org.geoquilt.data.Batch;
import org.geoquilt.data.BatchSource;
import org.geoquilt.data.Column;
import org.geoquilt.data.SqlException;
import org.geoquilt.data.SqlState;
import org.geoquilt.session.copy.ColumnRules;
import org.geoquilt.session.copy.CopyReader;
import org.geoquilt.sql.PlannedQuery;
import org.geoquilt.sql.Statement;

/**
 * The statements that change tables. Each joins its transaction's load before it looks at anything,
 * so that what it reads and what it writes belong to one snapshot.
 */
final class Writes {
  private final Scope scope;
  private final Sequences sequences;
  private final Client client;
  private final Runnable checkpoint;

  Writes(Scope scope, Sequences sequences, Client client, Runnable checkpoint) {
    this.scope = scope;
    this.sequences = sequences;
    this.client = client;
    this.checkpoint = checkpoint;
  }

  Result create(Statement.CreateTable create) {
    Load load = scope.transaction().load("CREATE TABLE");
    if (isFree(create.table(), create.ifNotExists())) {
      load.create(create.table(), create.columns(), create.rules());
    }
    return new Result.Done("CREATE TABLE");
  }

  Result createAs(Statement.CreateTableAs create) {
    Load load = scope.transaction().loadOfRows("CREATE TABLE AS");
    if (!isFree(create.table(), create.ifNotExists())) {
      return new Result.Done("CREATE TABLE AS");
    }
    PlannedQuery query = scope.plan(create);
    Table table = load.create(create.table(), query.columns());
    return new Result.Done(
        create.withData() ? "SELECT " + appendAll(load, table, query, _ -> {}) : "CREATE TABLE AS");
  }

  Result drop(Statement.DropTable drop) {
    Load load = scope.transaction().load("DROP TABLE");
    for (String name : drop.tables().stream().distinct().toList()) {
      if (drop.ifExists() && scope.snapshot().table(name).isEmpty()) {
        client.notice(Notice.of("table \"" + name + "\" does not exist, skipping"));
      } else {
        load.drop(scope.table(name).id());
      }
    }
    return new Result.Done("DROP TABLE");
  }

  Result truncate(Statement.Truncate truncate) {
    scope.transaction().truncate(truncate.tables(), name -> scope.table(name).id());
    return new Result.Done("TRUNCATE TABLE");
  }

  Result insert(Statement.Insert insert) {
    Load load = scope.transaction().loadOfRows("INSERT");
    Table table = scope.table(insert.table());
    PlannedQuery query = scope.plan(insert);
    if (insert.returning().isEmpty()) {
      return new Result.Done("INSERT 0 " + appendAll(load, table, query, _ -> {}));
    }
    Returning returning = new Returning(insert, table);
    BatchSource rows =
        new Deferred(
            () -> {
              appendAll(load, table, query, returning::keep);
              return returning.rows();
            },
            () -> {});
    return new Result.Rows(returning.columns(), rows, false, count -> "INSERT 0 " + count);
  }

  Result delete(Statement.Delete delete) {
    Load load = scope.transaction().loadOfRows("DELETE");
    Table table = scope.table(delete.table());
    BatchSource doomed = scope.start(scope.plan(delete).plan());
    return new Result.Done("DELETE " + drain(doomed, rows -> load.delete(table.id(), rows)));
  }

  Result copy(Statement.CopyFrom copy) {
    Load load = scope.transaction().loadOfRows("COPY FROM");
    Table table = scope.table(copy.table());
    CopyReader reader = new CopyReader(copy, table.columns());
    Consumer<Batch> append = rows -> append(load, table, rows, reader.omitted());
    return new Result.CopyIn(reader.columnCount(), data -> drain(reader.read(data), append));
  }

  private long appendAll(Load load, Table table, PlannedQuery query, Consumer<Batch> stored) {
    List<Integer> all = IntStream.range(0, table.columns().size()).boxed().toList();
    return drain(scope.start(query.plan()), rows -> stored.accept(append(load, table, rows, all)));
  }

  /** Returns the rows as they are stored. */
  private Batch append(Load load, Table table, Batch given, List<Integer> uncheckedColumns) {
    if (DuplicateKeys.arePossible(table, given)) {
      load.noteChosenKeys(table.id());
    }
    Batch rows = Serials.fill(table, given, sequences);
    uncheckedColumns.forEach(column -> check(table, rows, column));
    load.append(table.id(), rows);
    return rows;
  }

  private static void check(Table table, Batch rows, int position) {
    Column column = table.columns().get(position);
    if (column.notNull() || column.type().isSpatial()) {
      for (int row = 0; row < rows.size(); row++) {
        ColumnRules.check(column, rows.column(position).get(row));
      }
    }
  }

  private long drain(BatchSource source, Consumer<Batch> sink) {
    long count = 0;
    try (source) {
      for (Batch rows = source.next(); rows != null; rows = source.next()) {
        checkpoint.run();
        sink.accept(rows);
        count += rows.size();
      }
    }
    return count;
  }

  private boolean isFree(String name, boolean mayBeTaken) {
    if (scope.snapshot().table(name).isEmpty()) {
      return true;
    }
    String taken = "relation \"" + name + "\" already exists";
    if (!mayBeTaken) {
      throw new SqlException(SqlState.DUPLICATE_TABLE, taken);
    }
    client.notice(Notice.of(taken + ", skipping"));
    return false;
  }
}
