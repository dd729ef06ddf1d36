/**
 * PostgreSQL's lexical rules, and its grammar of queries.
 *
 * <p>A query becomes one of Calcite's syntax trees, in which every expression other than a column
 * is a call of an {@code OpaqueOperator} operator. The tree holds only what this grammar builds, so
 * none of Calcite's own syntax, functions or adapters can be reached from SQL. Its depth is
 * bounded.
 */
package org.geoquilt.sql.parser;
