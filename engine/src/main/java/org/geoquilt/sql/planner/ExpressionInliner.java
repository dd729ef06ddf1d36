package org.geoquilt.sql.planner;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.BuiltinFunctions;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.OverloadResolver;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.plan.Determinism;
import org.geoquilt.plan.Project;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.statement.Statement;

/**
 * Inlines a function whose body is one expression. The call becomes that expression over its typed
 * arguments, so the optimiser sees through it, and a spatial condition in it can drive a join.
 */
record ExpressionInliner(FunctionBody body, List<Expr> arguments) {

  /** Chooses among the overloads as PostgreSQL does, and converts the arguments for that one. */
  static ExpressionInliner of(List<UserFunction> overloads, List<Expr> given, NameResolver names) {
    FunctionBody body =
        new FunctionBody(choose(overloads, given.stream().map(Expr::type).toList()), names);
    return new ExpressionInliner(
        body,
        Streams.zip(given.stream(), body.definition.parameterTypes().stream(), Expressions::coerce)
            .toList());
  }

  static UserFunction choose(List<UserFunction> overloads, List<Type> given) {
    Map<List<Type>, UserFunction> byTypes =
        Maps.uniqueIndex(overloads, function -> FunctionDefinition.of(function).parameterTypes());
    return byTypes.get(
        OverloadResolver.choose(overloads.getFirst().bareName(), given, byTypes.keySet()));
  }

  /** Returns what stands for an argument in the body. A constant stands for itself, and folds. */
  Expr standIn(int index) {
    Expr argument = arguments.get(index);
    return argument instanceof Expr.Constant
        ? argument
        : new Expr.Call("argument " + index, List.of(), argument.type());
  }

  /** The bindings must give the stand-ins for $1, $2 and so on. */
  Expr inline(StatementBindings bindings) {
    if (!body.isExpression()) {
      throw SqlException.unsupported(
          "calling " + body.function.name() + ", whose body is a query, here");
    }
    body.checkCanRun(bindings.access().rights());
    List<Token> query = body.withNumberedParameters();
    if (!(new QueryPlanner(bindings.environment(), bindings).untyped(new Statement.Query(query))
            instanceof Project project)
        || !project.expressions().getFirst().inputs().isEmpty()) {
      throw SqlException.unsupported("inlining the body of " + body.function.name());
    }
    Expr value =
        Expressions.cast(
            project.expressions().getFirst(), body.definition.results().getFirst().type());
    Map<Expr, Expr> replacements = new HashMap<>();
    for (int at = 0; at < arguments.size(); at++) {
      if (body.definition.strict() && !isNullWith(standIn(at), value)) {
        value = Expressions.call("case", Expressions.call("is_not_null", standIn(at)), value);
      }
      replacements.put(standIn(at), arguments.get(at));
    }
    return substitute(value, replacements, new HashSet<>());
  }

  /** Returns whether the value is sure to be NULL if the argument is. */
  private static boolean isNullWith(Expr argument, Expr value) {
    return value.equals(argument)
        || (value instanceof Expr.Call call
            && (call.function().equals("cast") || BuiltinFunctions.REGISTRY.isStrict(call))
            && call.arguments().stream().anyMatch(operand -> isNullWith(argument, operand)));
  }

  private Expr substitute(Expr value, Map<Expr, Expr> replacements, Set<Expr> used) {
    if (!(value instanceof Expr.Call call)) {
      return value;
    } else if (call.arguments().isEmpty() && replacements.containsKey(call)) {
      if (!used.add(call) && !Determinism.canMove(replacements.get(call))) {
        throw SqlException.unsupported(
            "an argument like random() that " + body.function.name() + " uses twice",
            "Compute it in a subquery first.");
      }
      return replacements.get(call);
    }
    List<Expr> operands =
        call.arguments().stream().map(each -> substitute(each, replacements, used)).toList();
    return new Expr.Call(call.function(), operands, call.type());
  }
}
