package org.geoquilt.plan;

import org.geoquilt.expression.ir.Expr;

/**
 * What one side of a {@link JoinEdge} gives to its predicate.
 *
 * @param distance null unless the predicate has one and this side supplies it
 */
public record JoinOperand(Expr geometry, Expr distance) {}
