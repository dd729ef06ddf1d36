package org.geoquilt.sql.tree;

import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.FunctionRegistry;
import org.geoquilt.plan.AggregateSignature;

/**
 * One place where a query calls a function or an aggregate by name.
 *
 * @param name with its schema and a point before it, if that matters
 * @param start the position of the name's first token
 * @param end the position after the call's last token
 */
public record CallSite(String name, int start, int end, boolean inFrom) {
  /** The planner writes calls of these two into a statement's text, so no user may define them. */
  public static final String COERCION = "pg_coerce_argument";

  public static final String VOLATILE_BODY = "pg_volatile_body";

  /** The parser puts this around a function's name and its arguments, if some of them are named. */
  public static final String NAMED_ARGUMENTS = "named arguments";

  /** Returns whether the name is taken by a built-in function that needs no session. */
  public static boolean isBuiltIn(String name) {
    return Expressions.exists(name)
        || Expressions.exists(FunctionRegistry.allOf(name))
        || AggregateSignature.isAggregate(name, 1)
        || TypeName.convertedToBy(name).isPresent()
        || name.equals(COERCION)
        || name.equals(VOLATILE_BODY)
        || name.startsWith("st_cluster")
        || name.startsWith("_st_");
  }
}
