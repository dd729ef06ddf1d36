/**
 * Scalar expressions with PostgreSQL's and PostGIS's meaning.
 *
 * <p>{@link Functions} builds them: it picks overloads, inserts casts and folds constants, so a
 * call's arguments always have exactly the types of one overload. {@code Evaluator} runs them on
 * batches. It never computes a value for a row that an earlier condition rejected, so such a row
 * costs nothing and can raise no error.
 */
package org.geoquilt.expression;
