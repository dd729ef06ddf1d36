package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.WindowCall.Unit;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.CallMeaning.Bound;
import org.geoquilt.sql.tree.CallMeaning.Frame;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;

/** The grammar of OVER and WINDOW, in one SELECT. */
final class WindowGrammar {
  private static final Bound CURRENT_ROW = new Bound(0, new Expr.Constant(0L, Type.BIGINT));
  private static final Frame DEFAULT_FRAME =
      new Frame(Unit.RANGE, new Bound(-1, null), CURRENT_ROW);

  private final Tokens tokens;
  private final NodeFactory nodes;
  private final QueryGrammar queries;
  private final int selectList;

  private record Window(List<SqlNode> partition, List<OrderItem> order, Frame frame) {}

  /** For the SELECT whose list comes next. */
  WindowGrammar(Tokens tokens, NodeFactory nodes, QueryGrammar queries) {
    this.tokens = tokens;
    this.nodes = nodes;
    this.queries = queries;
    this.selectList = tokens.position();
  }

  /** Reads what follows OVER. */
  SqlNode over(CallMeaning.Aggregation function, List<SqlNode> arguments) {
    if (function.distinct() || !function.order().isEmpty()) {
      throw SqlException.unsupported("DISTINCT or ORDER BY in the arguments of a window function");
    }
    Window window = tokens.at("(") ? tokens.bracketed(this::window) : named(tokens.name());
    List<SqlNode> operands = new ArrayList<>(arguments);
    operands.addAll(window.partition);
    operands.addAll(OrderItem.keys(window.order));
    return nodes.call(
        new CallMeaning.Windowed(
            function, window.partition.size(), OrderItem.directions(window.order), window.frame),
        operands);
  }

  /** Consumes the WINDOW clause, if it comes next, and says where each definition starts. */
  Map<String, Integer> definitions() {
    Map<String, Integer> positions = new HashMap<>();
    if (tokens.accept("window")) {
      do {
        String name = tokens.name();
        tokens.expect("as");
        LaterRefusals.refuseIf(
            positions.containsKey(name),
            SqlState.WINDOWING_ERROR,
            "window \"" + name + "\" is already defined");
        positions.put(name, tokens.position());
        tokens.skip();
      } while (tokens.accept(","));
    }
    return positions;
  }

  /** A window is used before it is defined, and each use needs nodes of its own: so read ahead. */
  private Window named(String name) {
    Integer definition = tokens.readAt(selectList, this::findDefinitions).get(name);
    if (definition == null) {
      throw new SqlException(SqlState.UNDEFINED_OBJECT, "window \"" + name + "\" does not exist");
    }
    return tokens.readAt(definition, () -> tokens.bracketed(this::window));
  }

  private Map<String, Integer> findDefinitions() {
    while (!tokens.atEnd() && !tokens.atAny("window", "select", ")")) {
      tokens.skip();
    }
    return definitions();
  }

  private Window window() {
    boolean hasBase = tokens.atName() && !tokens.atAny("partition", "rows", "range", "groups");
    Window base = hasBase ? named(tokens.name()) : new Window(List.of(), List.of(), DEFAULT_FRAME);
    LaterRefusals.refuseIf(
        (hasBase && tokens.at("partition")) || (!base.order.isEmpty() && tokens.at("order")),
        SqlState.WINDOWING_ERROR,
        "cannot override the PARTITION BY or ORDER BY clause of a window");
    List<SqlNode> partition =
        tokens.accept("partition", "by") ? tokens.list(queries::expression) : base.partition;
    List<OrderItem> order = tokens.at("order") ? queries.optionalOrder() : base.order;
    return new Window(partition, order, tokens.at(")") ? base.frame : frame());
  }

  private Frame frame() {
    Unit unit = tokens.at("rows") ? Unit.ROWS : tokens.at("groups") ? Unit.GROUPS : Unit.RANGE;
    if (!tokens.acceptAny("rows", "groups", "range")) {
      throw tokens.unexpected();
    }
    boolean between = tokens.accept("between");
    Bound start = bound();
    if (between) {
      tokens.expect("and");
    }
    Bound end = between ? bound() : CURRENT_ROW;
    tokens.accept("exclude", "no", "others");
    tokens.refuse("exclude");
    if (start.sign() > end.sign()
        || start.equals(new Bound(1, null))
        || end.equals(new Bound(-1, null))) {
      throw new SqlException(SqlState.WINDOWING_ERROR, "the frame ends before it starts");
    }
    return new Frame(unit, start, end);
  }

  private Bound bound() {
    if (tokens.accept("current", "row")) {
      return CURRENT_ROW;
    }
    Expr.Constant offset = tokens.accept("unbounded") ? null : constant(queries.term());
    if (!tokens.atAny("preceding", "following")) {
      throw tokens.unexpected();
    }
    return new Bound(tokens.next().is("preceding") ? -1 : 1, offset);
  }

  private static Expr.Constant constant(SqlNode node) {
    CallMeaning meaning = OpaqueOperator.meaningOf(node);
    if (meaning instanceof CallMeaning.Literal literal) {
      return literal.value();
    }
    if (meaning instanceof CallMeaning.Cast cast
        && Expressions.cast(constant(((SqlCall) node).operand(0)), cast.type())
            instanceof Expr.Constant value) {
      return value;
    }
    throw SqlException.unsupported("a frame offset that is not a literal");
  }
}
