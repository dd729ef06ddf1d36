/**
 * SQL text to statements and logical plans.
 *
 * <p>PostgreSQL decides what a query means. Calcite resolves its names and arranges it as
 * relational algebra, but sees every value, operator and function as opaque, so it can neither fold
 * nor coerce one. What is not supported fails with SQLSTATE 0A000.
 */
package org.geoquilt.sql;
