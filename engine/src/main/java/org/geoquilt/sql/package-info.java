/**
 * SQL text to statements and logical plans. {@code lexer} and {@code parser} read the text into a
 * {@code statement}, and each query into a {@code tree}. {@code planner} then takes a query through
 * {@code analyzer} and {@code translator}, which leaves subqueries to {@code decorrelation}.
 *
 * <p>PostgreSQL decides what a query means. Calcite resolves its names and arranges it as
 * relational algebra, but sees every value, operator and function as opaque, so it can neither fold
 * nor coerce one. What is not supported fails with SQLSTATE 0A000.
 */
package org.geoquilt.sql;
