/**
 * Scalar expressions with PostgreSQL's and PostGIS's meaning. Each package uses only those before
 * it:
 *
 * <ol>
 *   <li>{@code ir}: the tree of an expression.
 *   <li>{@code eval}: the loops that evaluate one on batches.
 *   <li>{@code function}: the registry, overload resolution and casts.
 *   <li>{@code function.math}, {@code .text}, {@code .spatial} and so on: the functions themselves.
 *       <b>A new function goes here.</b>
 *   <li>This package. {@link BuiltinFunctions} lists the families of functions. {@link Expressions}
 *       builds expressions: it picks overloads, inserts casts and folds constants, so a call's
 *       arguments always have exactly the types of one overload. {@link ExpressionCompiler} turns
 *       them into evaluators.
 * </ol>
 */
package org.geoquilt.expression;
