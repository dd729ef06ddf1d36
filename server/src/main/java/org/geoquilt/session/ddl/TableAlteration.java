package org.geoquilt.session.ddl;

import java.util.List;
import java.util.Optional;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.plan.Plan;
import org.geoquilt.plan.Project;
import org.geoquilt.plan.Scan;
import org.geoquilt.plan.Sort;
import org.geoquilt.session.dml.DmlStatements;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.statement.StatementResult;
import org.geoquilt.session.system.RuleConstants;
import org.geoquilt.sql.parser.TableBuilder;
import org.geoquilt.sql.planner.PlannedQuery;
import org.geoquilt.sql.planner.PolicyColumns;
import org.geoquilt.sql.planner.RowRules;
import org.geoquilt.sql.planner.SequenceLiterals;
import org.geoquilt.sql.planner.TimeLiterals;
import org.geoquilt.sql.statement.Statement;

/** Runs ALTER TABLE on columns and constraints, either in place or by copying the rows. */
record TableAlteration(StatementContext context, DmlStatements writes, RelationNames names) {
  StatementResult run(Statement.AlterTable alter) {
    Load load = context.transaction().load("ALTER TABLE");
    if (names.find(alter.table(), alter.ifExists()).isPresent()) {
      Table table = context.writable(alter.table());
      TableBuilder builder = new TableBuilder(table);
      alter.changes().forEach(change -> change.accept(builder));
      DependentViews dependents = new DependentViews(context);
      dependents.requireUnaffected(table, builder.table());
      boolean dropsColumn = !builder.table().columnIds().ids().containsAll(table.columnIds().ids());
      if (builder.retypes() || dropsColumn) {
        context.transaction().guards().checkCanUpdate(table);
      }
      if (builder.retypes()) {
        context.noteRowsOf(table);
      }
      dependents.keepRestorable(
          List.of(table),
          () -> {
            redefine(load, table, builder);
            dependents.rebindWholeRows(load, table.oid());
            new OwnerStatements(new RightsEditor(context, load, names))
                .giveSequencesTo(table.oid(), table.owner());
          });
    }
    return answer(alter);
  }

  private StatementResult answer(Statement.AlterTable alter) {
    if (alter.answer() == null) {
      return new StatementResult.Done(alter.tag());
    } else if (alter.answer().warning() != null) {
      names
          .notices()
          .accept(new Notice(Notice.Severity.WARNING, SqlState.WARNING, alter.answer().warning()));
    }
    Batch row = new Batch(1, List.of(Vector.of(Type.TEXT, alter.answer().text())));
    return new StatementResult.Rows(
        alter.answer().columns(), BatchSource.of(List.of(row)), false, _ -> alter.tag());
  }

  /**
   * Segments never change, so dropped columns or new types mean a copy that takes the table's
   * place.
   */
  private void redefine(Load load, Table table, TableBuilder builder) {
    Table written = PolicyColumns.protect(table, builder.table(), context);
    Table stated =
        RuleConstants.bind(
            TimeLiterals.ofRules(written, builder.stated(), context),
            at -> builder.stated().contains(written.rules().get(at)),
            context.names());
    Table altered =
        names.withIndexesNamed(
            load,
            new ColumnSequences(context, names, load).alter(stated, builder.identities()),
            false);
    for (Column column : ColumnSequences.awaitingSequences(stated)) {
      if (builder.adds(column.name())) {
        builder.fill(
            column.name(),
            SequenceLiterals.sql(altered.defaultOf(column.name()).orElseThrow(), context));
      }
    }
    Table holder = table;
    Optional<Table> inPlace =
        builder.rewrites() || numbersAnew(table, altered)
            ? Optional.empty()
            : ColumnAddition.inPlace(table, altered, builder, context);
    if (inPlace.isEmpty()) {
      Namespace namespace = context.snapshot().namespace();
      String copyName = namespace.freeName(table.schema(), table.name() + " (altered)");
      holder =
          DdlStatements.create(
              load,
              altered
                  .withRules(List.of())
                  .withIdentity(context.newIdentity(namespace.schemaOf(table), copyName)));
      Statement.Insert copying =
          builder.copy(context.names().fullName(table), context.names().fullName(holder));
      PlannedQuery copy = context.planRewrite(table, copying);
      if (!keepsEachRow(copy.plan())) {
        throw SqlException.unsupported(
            "a subquery, an aggregate or a set-returning function in ALTER TABLE");
      }
      writes.copyAll(load, holder.definedAs(altered), copy);
      load.ddl().dropCopied(table.id(), holder.id());
    } else {
      new NotNullCheck(context, load).run(table, altered);
    }
    RowRules.requireValid(altered, context);
    load.ddl().redefine(holder.definedAs(inPlace.orElse(altered)));
    context.transaction().guards().noteAlterationOf(table.id());
  }

  /**
   * Whether a column is numbered by another sequence than before. That must learn of the stored
   * values, or its numbers would be taken for new keys. A copy tells it of them.
   */
  private static boolean numbersAnew(Table table, Table altered) {
    return altered.columns().stream()
        .filter(Column::serial)
        .anyMatch(
            column ->
                !altered
                    .sequenceOf(column)
                    .equals(
                        table.column(altered.columnId(column.name())).flatMap(table::sequenceOf)));
  }

  private static boolean keepsEachRow(Plan plan) {
    return (plan instanceof Project || plan instanceof Sort)
        ? keepsEachRow(plan.inputs().getFirst())
        : plan instanceof Scan;
  }
}
