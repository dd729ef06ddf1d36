package org.geoquilt.sql.parser;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.geoquilt.data.format.Keywords;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.function.raster.RasterStatistics;
import org.geoquilt.plan.AggregateSignature;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Token.Kind;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.tree.CallMeaning;
import org.geoquilt.sql.tree.CallMeaning.Aggregation;
import org.geoquilt.sql.tree.CallSite;
import org.geoquilt.sql.tree.NodeFactory;
import org.geoquilt.sql.tree.OpaqueOperator;
import org.geoquilt.sql.tree.TableName;

/**
 * The grammar of calls of functions and aggregates, with the keywords that some take between
 * arguments.
 */
public final class CallGrammar {

  /** These aggregates are functions of the array that {@code array_agg} collects. */
  private static final Set<String> OF_ALL_VALUES =
      Set.of(
          "json_agg",
          "jsonb_agg",
          "json_object_agg",
          "jsonb_object_agg",
          "st_asmvt",
          "st_polygonize",
          "st_clusterwithin",
          "st_clusterintersecting");

  /** Taken for functions, these would be reported as a missing GROUP BY. */
  private static final String OTHER_AGGREGATES =
      "bit_(and|or|xor)|regr_.*|range_agg|xmlagg|st_(mem(union|collect)|3dextent|asgeobuf|asflatgeobuf)";

  private final Tokens tokens;
  private final NodeFactory nodes;
  private final QueryGrammar queries;

  CallGrammar(Tokens tokens, NodeFactory nodes, QueryGrammar queries) {
    this.tokens = tokens;
    this.nodes = nodes;
    this.queries = queries;
  }

  boolean atCall() {
    if (tokens.peek(1).is(".")) {
      return tokens.atName() && tokens.peek(3).is("(");
    }
    Token name = tokens.peek();
    return tokens.peek(1).is("(")
        && (tokens.atName() || (name.kind() == Kind.WORD && Keywords.mayNameFunction(name.text())));
  }

  /** Returns whether a call of this name and number of arguments is that of an aggregate. */
  public static boolean isAggregate(String name, int argumentCount) {
    return OF_ALL_VALUES.contains(name) || AggregateSignature.isAggregate(name, argumentCount);
  }

  /** PostGIS's functions are built in here, so their schema public is dropped like pg_catalog. */
  SqlNode call(boolean inFrom) {
    int start = tokens.position();
    String first = tokens.label();
    boolean isQualified = tokens.accept(".");
    String last = isQualified ? tokens.label() : first;
    boolean isBare =
        !isQualified
            || first.equals("pg_catalog")
            || (first.equals(TableName.PUBLIC) && CallSite.isBuiltIn(last));
    String name = isBare ? last : first + "." + last;
    SqlNode call = callOf(name);
    nodes.calls().put(start, new CallSite(name, start, tokens.position(), inFrom));
    return isBare || CallSite.isBuiltIn(name) ? call : nodes.headed(last, call);
  }

  private SqlNode callOf(String name) {
    if (name.matches("_st_(intersects|contains|within|covers|touches|crosses|overlaps)")) {
      // PostGIS's variants that skip the index are the same predicates.
      return nodes.headed(name, ordinary(name.substring(1)));
    }
    if (name.matches("treat|normalize|xml(element|exists|forest|pi|root|serialize|table)")) {
      // These have keywords between their arguments.
      throw SqlException.unsupported(name + "()");
    }
    return switch (name) {
      case "extract" -> nodes.headed(name, tokens.bracketed(this::extract));
      case "position" -> nodes.headed(name, tokens.bracketed(this::position));
      case "substring" -> nodes.headed(name, tokens.bracketed(this::substring));
      case "xmlparse" -> nodes.headed(name, tokens.bracketed(this::xmlParse));
      case "trim" -> tokens.bracketed(this::trim);
      case "grouping" -> nodes.headed(name, tokens.bracketed(this::grouping));
      case "overlay" -> throw SqlException.unsupported(name + "()");
      default -> nodes.headed(name, ordinary(name));
    };
  }

  /** It is wrapped, since Calcite would know its type, and find fault with a set operation. */
  private SqlNode grouping() {
    return nodes.function(
        "coalesce",
        SqlStdOperatorTable.GROUPING.createCall(
            NodeFactory.NOWHERE, tokens.list(queries::expression)));
  }

  private SqlNode xmlParse() {
    if (!tokens.atAny("document", "content")) {
      throw tokens.unexpected();
    }
    return nodes.function("xmlparse_" + tokens.next().text(), queries.expression());
  }

  private SqlNode extract() {
    SqlNode field = nodes.untyped(tokens.setting());
    tokens.expect("from");
    return nodes.function("extract", field, queries.expression());
  }

  private SqlNode position() {
    SqlNode sought = queries.term();
    tokens.expect("in");
    return nodes.function("strpos", queries.term(), sought);
  }

  private SqlNode substring() {
    List<SqlNode> arguments = tokens.list(queries::expression);
    if (arguments.size() == 1 && tokens.atAny("from", "for")) {
      arguments.add(tokens.accept("from") ? queries.expression() : nodes.number("1"));
      if (tokens.accept("for")) {
        arguments.add(queries.expression());
      }
    }
    return nodes.function("substring", arguments);
  }

  private SqlNode trim() {
    String name = tokens.at("leading") ? "ltrim" : tokens.at("trailing") ? "rtrim" : "btrim";
    tokens.acceptAny("leading", "trailing", "both");
    tokens.accept("from");
    List<SqlNode> arguments = tokens.list(queries::expression);
    if (tokens.accept("from")) {
      arguments.addFirst(queries.expression());
    }
    return nodes.headed(name, nodes.function(name, arguments));
  }

  private SqlNode ordinary(String name) {
    if (name.startsWith("st_") && (tokens.peek(1).is("array") || tokens.peek(1).is("array_agg"))) {
      // ST_Union and its like are aggregates, except of an array. Types are not yet known here.
      return nodes.function(name, tokens.bracketed(() -> tokens.list(queries::expression)));
    }
    tokens.expect("(");
    tokens.refuse("variadic");
    boolean distinct = !tokens.accept("all") && tokens.accept("distinct");
    if (distinct && tokens.atAny("*", ")")) {
      throw tokens.unexpected();
    }
    boolean none = tokens.accept("*") || tokens.at(")");
    List<SqlNode> operands =
        none ? new ArrayList<>() : NamedArguments.parse(name, tokens, nodes, queries::expression);
    List<OrderItem> order = queries.optionalOrder();
    tokens.expect(")");
    if (tokens.accept("within", "group")) {
      LaterRefusals.refuseIf(
          !order.isEmpty(),
          SqlState.SYNTAX_ERROR,
          "cannot use multiple ORDER BY clauses with WITHIN GROUP");
      order = tokens.bracketed(queries::optionalOrder);
      operands.addAll(0, OrderItem.keys(order));
    } else if (name.startsWith("percentile_") || name.equals("mode")) {
      throw syntaxError("WITHIN GROUP is required for ordered-set aggregate " + name);
    }
    int argumentCount = operands.size();
    boolean filtered = tokens.accept("filter", "(", "where");
    if (filtered) {
      operands.add(queries.expression());
      tokens.expect(")");
    }
    operands.addAll(OrderItem.keys(order));
    Aggregation call =
        new Aggregation(name, argumentCount, distinct, filtered, OrderItem.directions(order));
    if (OF_ALL_VALUES.contains(name) && argumentCount > 0) {
      return ofAllValues(call, operands);
    }
    if (name.equals(RasterStatistics.AGGREGATE)) {
      return ofTotals(call, operands);
    } else if (name.equals("st_valuecount") && countsOneValue(operands)) {
      return nodes.function(RasterStatistics.COUNT_OF_VALUE, operands);
    }
    if (name.startsWith("percentile_")
        && argumentCount == 2
        && new CallMeaning.Function("array").equals(OpaqueOperator.meaningOf(operands.get(1)))
        && !tokens.at("over")) {
      return forEachFraction(call, operands);
    }
    return applied(call, operands);
  }

  /** The first argument is collected, or for an object the first two; others are passed on. */
  private SqlNode ofAllValues(Aggregation call, List<SqlNode> operands) {
    boolean pairs = call.name().endsWith("_object_agg") && call.argumentCount() == 2;
    List<SqlNode> collected =
        new ArrayList<>(operands.subList(call.argumentCount(), operands.size()));
    collected.addFirst(pairs ? nodes.row(operands.subList(0, 2)) : operands.getFirst());
    List<SqlNode> arguments =
        new ArrayList<>(operands.subList(pairs ? 2 : 1, call.argumentCount()));
    arguments.addFirst(
        applied(
            new Aggregation("array_agg", 1, call.distinct(), call.filtered(), call.order()),
            collected));
    return nodes.function(call.name(), arguments);
  }

  /** Each tile is summed where it lies, and only its totals are aggregated. */
  private SqlNode ofTotals(Aggregation call, List<SqlNode> operands) {
    if (call.distinct()) {
      throw SqlException.unsupported("DISTINCT in " + call.name());
    }
    List<SqlNode> given = operands.subList(0, call.argumentCount());
    List<SqlNode> others = new ArrayList<>(operands.subList(given.size(), operands.size()));
    others.addFirst(nodes.function(RasterStatistics.TOTALS, given));
    return applied(new Aggregation(call.name(), 1, false, call.filtered(), call.order()), others);
  }

  /**
   * ST_ValueCount returns no set if a number stands where its array of values would, after any band
   * and truth value. Types are not yet known here, so that number has to be written out.
   */
  private static boolean countsOneValue(List<SqlNode> operands) {
    List<Type> types =
        operands.stream()
            .skip(1)
            .map(
                each ->
                    OpaqueOperator.meaningOf(each) instanceof CallMeaning.Literal it
                        ? it.value().type()
                        : Type.RECORD)
            .toList();
    int sought = types.isEmpty() || types.getFirst() != Type.INTEGER ? 0 : 1;
    sought = types.size() > 2 && types.get(1) == Type.BOOLEAN ? 2 : sought;
    return sought < types.size()
        && (types.get(sought).isInteger() || types.get(sought) == Type.NUMERIC);
  }

  /** Of no values there is no array. */
  private SqlNode forEachFraction(Aggregation call, List<SqlNode> operands) {
    List<SqlNode> percentiles = new ArrayList<>();
    for (SqlNode fraction : ((SqlCall) operands.get(1)).getOperandList()) {
      operands.set(1, fraction);
      percentiles.add(nodes.call(call, List.copyOf(operands)));
    }
    SqlNode count =
        nodes.call(
            new Aggregation("count", 1, false, call.filtered(), List.of()),
            call.filtered() ? List.of(operands.get(0), operands.get(2)) : operands.subList(0, 1));
    return nodes.function(
        "case",
        nodes.function(">", count, nodes.number("0")),
        nodes.function("array", percentiles));
  }

  private SqlNode applied(Aggregation call, List<SqlNode> operands) {
    if (tokens.accept("over")) {
      return queries.windows().over(call, operands);
    }
    if (AggregateSignature.isAggregate(call.name(), call.argumentCount())) {
      return nodes.call(call, operands);
    }
    if (call.distinct()
        || call.operandCount() > call.argumentCount()
        || call.name().matches(OTHER_AGGREGATES)
        || unitesOnAGrid(call, operands)) {
      throw SqlException.unsupported(call.name() + "() as an aggregate");
    }
    return nodes.function(call.name(), operands);
  }

  /** Of a shape and a number, ST_Union is an aggregate. */
  private static boolean unitesOnAGrid(Aggregation call, List<SqlNode> operands) {
    return call.name().equals("st_union")
        && operands.size() == 2
        && OpaqueOperator.meaningOf(operands.getLast()) instanceof CallMeaning.Literal size
        && size.value().value() instanceof Number;
  }

  private static SqlException syntaxError(String message) {
    return new SqlException(SqlState.SYNTAX_ERROR, message);
  }
}
