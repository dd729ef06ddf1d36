/**
 * Calcite's relational algebra to typed plans.
 *
 * <p>Types first appear here, from the tables upwards, and every expression is built by {@code
 * Expressions}. So a function needs no declaration besides its own.
 */
package org.geoquilt.sql.translator;
