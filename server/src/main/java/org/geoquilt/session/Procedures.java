package org.geoquilt.session;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import java.util.List;
import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.cluster.write.Load;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.session.state.Transaction;
import org.geoquilt.session.statement.StatementContext;
import org.geoquilt.sql.statement.Statement;

/** What CALL can run. Cancelling one stops the wait for it; the controller's work goes on. */
record Procedures(GatewayServices services, Runnable checkpoint) {
  private static final double GREATEST_NUMBER = 1e9;
  private static final int MEBIBYTE = 1 << 20;

  void call(Statement.Call call, StatementContext context, boolean inBlock) {
    Transaction transaction = context.transaction();
    transaction.access().confirm();
    ControlClient control = services.control();
    List<String> arguments = call.arguments();
    switch (signature(call)) {
      case "system.rebalance/0" -> control.rebalance(checkpoint);
      case "system.drain/1" -> control.drain(arguments.getFirst(), checkpoint);
      case "system.undrain/1" -> control.undrain(arguments.getFirst(), checkpoint);
      case "system.throttle/1" ->
          control.throttle((long) (number("rate", arguments.getFirst()) * MEBIBYTE));
      case "system.expect/1" ->
          transaction.load("CALL").expect(number("factor", arguments.getFirst()));
      case "system.reserve/0" -> {
        Load load = transaction.load("CALL");
        control.reserve(load.id(), load.expected());
      }
      case "system.append/pairs" -> {
        transaction.requireUnused("system.append", inBlock);
        control.awaitMerged(
            Lists.partition(arguments, 2).stream().map(List::getFirst).toList(), checkpoint);
        transaction.commitBy(
            "system.append",
            arguments,
            request -> services.loader().append(arguments, request, checkpoint));
      }
      case "system.advance/2" -> {
        Load load = transaction.load("CALL");
        long used = (Long) TextFormat.parse(Type.BIGINT, arguments.getLast());
        load.takeSerials(context.table(arguments.getFirst()).id(), 0, last -> Math.max(last, used));
      }
      default ->
          throw new SqlException(
              SqlState.UNDEFINED_FUNCTION,
              "procedure " + call.procedure() + " does not exist with these arguments",
              "The schema system has rebalance(), drain(worker), undrain(worker),"
                  + " throttle(mebibytes_per_second), expect(factor), reserve(), append(source, target, ...)"
                  + " and advance(table, serial).",
              null);
    }
  }

  private static String signature(Statement.Call call) {
    int count = call.arguments().size();
    boolean pairs = call.procedure().equals("system.append") && count > 0 && count % 2 == 0;
    return call.procedure() + "/" + (pairs ? "pairs" : count);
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
