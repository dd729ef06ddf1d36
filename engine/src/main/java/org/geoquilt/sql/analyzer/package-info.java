/**
 * Syntax trees to relational algebra, by Calcite's validator and converter.
 *
 * <p>They resolve names and scopes, check grouping, and arrange scans, joins, aggregates and sorts.
 * Where their rules for names differ from PostgreSQL's, the tree is first rewritten so that both
 * agree. No expression is rewritten, and no subquery is decorrelated: each becomes a closure that
 * lists the columns it reads from outside.
 */
package org.geoquilt.sql.analyzer;
