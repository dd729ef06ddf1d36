package org.geoquilt.session;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.cluster.write.load.Load;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.audit.AuditEvent;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.operator.write.GivenValues;
import org.geoquilt.session.ddl.RestoredRights;
import org.geoquilt.session.ddl.TableRestore;
import org.geoquilt.session.dml.DmlStatements;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.Setting;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.Notice;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.session.system.AuditView;
import org.geoquilt.session.system.RuleConstants;
import org.geoquilt.sql.planner.NameResolver;
import org.geoquilt.sql.statement.Statement;
import org.geoquilt.sql.tree.TableName;

/** What CALL can run. Cancelling one stops the wait for it; the controller's work goes on. */
record Procedures(GatewayServices services, Runnable checkpoint, Consumer<Notice> notices) {
  private static final double GREATEST_NUMBER = 1e9;
  private static final int MEBIBYTE = 1 << 20;

  /** A label or digest has at most 200 characters, each of which may be a surrogate pair. */
  private static final int LONGEST_LABEL_FIELD = 400;

  void call(Statement.Call call, StatementContext context, boolean inBlock) {
    Transaction transaction = context.transaction();
    transaction.access().confirm();
    ControlClient control = services.control();
    List<String> arguments = call.arguments();
    HistoryProcedures history =
        new HistoryProcedures(services.catalog(), services.loader(), transaction, inBlock, notices);
    switch (signature(call)) {
      case "system.rebalance/0" -> control.rebalance(checkpoint);
      case "system.drain/1" -> control.drain(arguments.getFirst(), checkpoint);
      case "system.undrain/1" -> control.undrain(arguments.getFirst(), checkpoint);
      case "system.throttle/1" ->
          control.throttle((long) (number("rate", arguments.getFirst()) * MEBIBYTE));
      case "system.follow_work/1" ->
          control.followWork((Long) TextFormat.parse(Type.BOOLEAN, arguments.getFirst()) != 0);
      case "system.expect/1" ->
          transaction.load("CALL").expect(number("factor", arguments.getFirst()));
      case "system.reserve/0" -> {
        Load load = transaction.load("CALL");
        // A sample stays open for a whole bulk load, and is never committed.
        transaction.locks().releaseAll();
        control.reserve(load.id(), load.expected());
      }
      case "system.append/pairs" -> {
        Load load = transaction.soleCommand().loadAfterCreations("system.append", inBlock);
        List<Table> tables = arguments.stream().map(text -> table(text, context)).toList();
        for (List<Table> pair : Lists.partition(tables, 2)) {
          context.rights().requireOnAllRows(Privilege.SELECT, pair.getFirst());
          context.rights().requireOnAllRows(Privilege.INSERT, pair.getLast());
          context.rights().requireCanHandOn(pair.getFirst(), pair.getLast());
          pair.forEach(context::noteRowsOf);
          load.ddl().append(pair.getFirst(), pair.getLast());
        }
        control.awaitMerged(
            Lists.partition(tables, 2).stream().map(List::getFirst).toList(), checkpoint);
        transaction.soleCommand().reserveFor("system.append");
      }
      case "system.advance/2" -> {
        transaction.load("CALL");
        long used = (Long) TextFormat.parse(Type.BIGINT, arguments.getLast());
        advance(
            context.table(TableName.ofListed(arguments.getFirst())),
            used,
            context.snapshot().namespace());
      }
      case "system.forget_labels/1" -> {
        transaction.soleCommand().requireAlone("system.forget_labels", inBlock);
        long version = (Long) TextFormat.parse(Type.BIGINT, arguments.getFirst());
        services.catalog().leaps().requireOwn(version, services.catalog().latest().version());
        services.catalog().loadRecords().forgetLabelsBefore(version);
      }
      case "system.skip_versions/1" -> {
        transaction.soleCommand().requireAlone("system.skip_versions", inBlock);
        long saved = (Long) TextFormat.parse(Type.BIGINT, arguments.getFirst());
        services.catalog().leaps().leapBeyond(saved);
      }
      case "system.forget_producer/1" -> {
        transaction.soleCommand().requireAlone("system.forget_producer", inBlock);
        services.catalog().loadRecords().producers().forget(arguments.getFirst());
      }
      case "system.forget_lost_commits/0" -> {
        transaction.soleCommand().requireAlone("system.forget_lost_commits", inBlock);
        services.catalog().partsInDoubt().forget();
      }
      case "system.free_labels/list", "system.free_producers/list" -> {
        Load load = transaction.load("CALL");
        load.noteRestore();
        long version = (Long) TextFormat.parse(Type.BIGINT, arguments.getFirst());
        List<String> labels = arguments.subList(1, arguments.size());
        if (call.procedure().equals("system.free_labels")) {
          services.catalog().loadRecords().freeLabels(load.id(), version, Set.copyOf(labels));
        } else {
          services.catalog().loadRecords().freeProducers(load.id(), version, labels);
        }
      }
      case "system.create_snapshot/1" ->
          history.createSnapshot(arguments.getFirst().strip(), context.setting(Setting.AS_OF));
      case "system.create_snapshot/2" ->
          history.createSnapshot(arguments.getFirst().strip(), arguments.getLast());
      case "system.release_snapshot/1" -> history.releaseSnapshot(arguments.getFirst().strip());
      case "system.forget_history/0" -> history.forgetHistory();
      case "system.restore_table/2", "system.restore_table/3" ->
          new TableRestore(
                  context,
                  new DmlStatements(context, checkpoint),
                  services.catalog().sequences(),
                  notices)
              .run(call);
      case "system.bind_restored/0" -> bindRestored(context);
      case "system.close_restored/1" ->
          new RestoredRights(context, notices)
              .close(context.table(TableName.ofListed(arguments.getFirst())));
      case "system.restore_audit/nines" -> {
        transaction.soleCommand().requireUnused("system.restore_audit", inBlock);
        List<AuditEvent> events =
            new ArrayList<>(
                Lists.transform(Lists.partition(arguments, AuditView.COLUMNS), AuditView::parse));
        // Records that did not arise here must not pass unnoticed.
        events.addFirst(
            transaction
                .access()
                .event(
                    AuditEvent.Kind.RIGHTS,
                    "system.restore_audit",
                    "",
                    events.size() + " records"));
        services.catalog().audit().restore(events);
      }
      case "system.restore_labels/fives", "system.restore_plain_labels/fives" -> {
        Load load = transaction.load("CALL");
        load.noteRestore();

        List<LoadRecord> labels =
            Lists.partition(arguments, 5).stream()
                .map(fields -> label(fields, context.names()))
                .toList();
        if (call.procedure().equals("system.restore_labels")) {
          services.catalog().loadRecords().restore(load.id(), labels);
        } else {
          services.catalog().loadRecords().restorePlain(load.id(), labels);
        }
      }
      default ->
          throw new SqlException(
              SqlState.UNDEFINED_FUNCTION,
              "procedure " + call.procedure() + " does not exist with these arguments",
              "The schema system has rebalance(), drain(worker), undrain(worker),"
                  + " follow_work('on' or 'off'), throttle(mebibytes_per_second),"
                  + " expect(factor), reserve(), append(source, target, ...),"
                  + " create_snapshot(name [, as_of]), release_snapshot(name), forget_history(),"
                  + " restore_table(table, as_of [, new_name]), forget_lost_commits(),"
                  + " advance(table, serial), forget_labels(version) and forget_producer(name).",
              null);
    }
  }

  /** Finds a table by its name in exactly this letter case, with or without its schema. */
  private static Table table(String text, StatementContext context) {
    TableName listed = TableName.ofListed(text);
    return context.table(
        context.names().find(listed).isPresent()
            ? listed
            : TableName.ofListed(text, name -> text.equals(name.schema() + "." + name.name())));
  }

  /** A restored table's rule may name a view or a table that was restored after it. */
  private static void bindRestored(StatementContext context) {
    Load load = context.transaction().load("CALL");
    for (Table table : context.snapshot().namespace().tables()) {
      if (load.base().namespace().relation(table.oid()).isEmpty()) {
        Table bound = RuleConstants.bind(table, _ -> true, context.names());
        if (!bound.rules().equals(table.rules())) {
          load.ddl().redefine(bound);
        }
      }
    }
  }

  /** Moves a table's sequences past a number. The backups of earlier releases call this. */
  private void advance(Table table, long used, Namespace namespace) {
    for (Column column : table.columns()) {
      table
          .sequenceOf(column)
          .flatMap(namespace::sequence)
          .ifPresent(
              sequence ->
                  services
                      .catalog()
                      .sequences()
                      .movePast(
                          sequence, GivenValues.of(Math.min(used, sequence.options().max()))));
    }
  }

  private static String signature(Statement.Call call) {
    int count = call.arguments().size();
    boolean pairs = call.procedure().equals("system.append") && count > 0 && count % 2 == 0;
    boolean fives = call.procedure().matches("system\\.restore_(plain_)?labels") && count % 5 == 0;
    if (call.procedure().equals("system.restore_audit") && count % AuditView.COLUMNS == 0) {
      return call.procedure() + "/nines";
    }
    if (call.procedure().startsWith("system.free_") && count > 0) {
      return call.procedure() + "/list";
    }
    return call.procedure() + "/" + (pairs ? "pairs" : fives ? "fives" : count);
  }

  /** Reads a label, its rows, user, digest and array of tables. An empty text stands for none. */
  private static LoadRecord label(List<String> fields, NameResolver names) {
    if (fields.getFirst().isEmpty()
        || fields.subList(0, 4).stream().anyMatch(field -> field.length() > LONGEST_LABEL_FIELD)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "a restored label is empty, or has too long a field");
    }
    List<?> tables = (List<?>) TextFormat.parse(Type.TEXT_ARRAY, fields.get(4));
    return new LoadRecord(
        0,
        fields.get(0),
        LoadRecord.State.COMMITTED,
        0,
        fields.get(1).isEmpty()
            ? LoadRecord.UNKNOWN_ROWS
            : (Long) TextFormat.parse(Type.BIGINT, fields.get(1)),
        Strings.emptyToNull(fields.get(2)),
        Strings.emptyToNull(fields.get(3)),
        tables.stream()
            .flatMap(name -> names.find(TableName.ofListed(String.valueOf(name))).stream())
            .map(Relation::oid)
            .toList());
  }

  private static double number(String name, String text) {
    Double number = Doubles.tryParse(text);
    if (number == null || !(number >= 1 && number <= GREATEST_NUMBER)) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the " + name + " must be from 1 to a billion, not " + text);
    }
    return number;
  }
}
