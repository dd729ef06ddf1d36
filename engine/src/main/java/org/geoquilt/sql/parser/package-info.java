/**
 * A recursive-descent parser of PostgreSQL's grammar. {@link StatementParser} reads statements, and
 * {@link QueryGrammar} builds the syntax tree of a query.
 *
 * <p>No name is looked up while parsing. A tree holds only what these grammars build, so none of
 * Calcite's own syntax, functions or adapters can be reached from SQL. Its depth is bounded.
 */
package org.geoquilt.sql.parser;
