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
  /** Returns whether the name is taken by a built-in function that needs no session. */
  public static boolean isBuiltIn(String name) {
    return Expressions.exists(name)
        || Expressions.exists(FunctionRegistry.allOf(name))
        || AggregateSignature.isAggregate(name, 1)
        || TypeName.convertedToBy(name).isPresent()
        || name.startsWith("st_cluster")
        || name.startsWith("_st_");
  }
}
