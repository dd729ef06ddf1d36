package org.geoquilt.session;

import com.google.common.io.ByteStreams;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.AddedSystems;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.sql.planner.NameResolver;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/**
 * Copy on write for {@code spatial_ref_sys}. It is a system view until a statement changes it. The
 * built-in systems are first stored in an ordinary table of the same name, which hides the view
 * from then on. So rights, keys, snapshots and backups need no rule for it.
 */
record ReferenceSystemTable(
    StatementRunner runner, Transaction transaction, StatementRestart restart) {
  private static final String CREATION =
      """
      CREATE TABLE public.spatial_ref_sys (
        srid integer PRIMARY KEY CHECK (srid > 0 AND srid <= 998999),
        auth_name varchar, auth_srid integer, srtext varchar, proj4text varchar);
      INSERT INTO public.spatial_ref_sys SELECT * FROM system.reference_systems;
      GRANT SELECT ON public.spatial_ref_sys TO PUBLIC""";

  private static final byte[] END_OF_COPY = {'\\', '.'};

  /** Returns the table that a statement writes to, if its name may mean the list. */
  static Optional<TableName> targetOf(Statement statement) {
    TableName target =
        switch (statement) {
          case Statement.Change change -> change.table();
          case Statement.CopyFrom copy -> copy.table();
          case null, default -> null;
        };
    return Optional.ofNullable(target)
        .filter(name -> name.name().equals(AddedSystems.TABLE.name()));
  }

  static boolean isView(TableName name, NameResolver names) {
    return names.schemaHaving(name).isPresent() && names.find(name).isEmpty();
  }

  /**
   * Stores the table and then runs a write. Most dumps have a COPY without rows, which needs none.
   */
  StatementResult storeBefore(Statement write, Supplier<StatementResult> run) {
    if (!(write instanceof Statement.CopyFrom copy)
        || copy.columns().isEmpty()
        || copy.options().isBinary()) {
      store();
      return run.get();
    }
    return new StatementResult.CopyIn(
        copy.columns().size(),
        false,
        data -> {
          try {
            byte[] start = data.readNBytes(END_OF_COPY.length);
            if (start.length == 0 || Arrays.equals(start, END_OF_COPY)) {
              ByteStreams.exhaust(data);
              return 0;
            }
            store();
            return ((StatementResult.CopyIn) run.get())
                .receiver()
                .applyAsLong(new SequenceInputStream(new ByteArrayInputStream(start), data));
          } catch (IOException broken) {
            throw new UncheckedIOException(broken);
          }
        });
  }

  /**
   * Commits the table by itself, so that two transactions which add the first rows do not both
   * create it. A REPEATABLE READ transaction would not see it then, and so must create its own.
   */
  void store() {
    List<Command> steps = Command.parse(CREATION);
    transaction.requireWritable("a change of " + AddedSystems.TABLE.name());
    if (transaction.isRepeatable()) {
      AddedSystems.withoutView(() -> steps.forEach(step -> runner.run(step, List.of())));
      restart.noteImplicitCreation();
      return;
    }
    try {
      AddedSystems.withoutView(() -> runner.commitAutonomously(steps));
    } catch (SqlException failure) {
      if (failure.state() != SqlState.DUPLICATE_TABLE) {
        throw failure;
      }
    }
  }
}
