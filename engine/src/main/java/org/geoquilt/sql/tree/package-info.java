/**
 * The syntax trees of queries, made of Calcite's nodes.
 *
 * <p>Every expression other than a column is a call of an {@link OpaqueOperator}, whose {@link
 * CallMeaning} says what it stands for. Validation changes a tree, so each serves one plan.
 */
package org.geoquilt.sql.tree;
