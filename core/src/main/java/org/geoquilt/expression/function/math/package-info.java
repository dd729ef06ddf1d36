/**
 * Arithmetic and mathematical functions. Every node gets the same bits, and an overflow is an
 * error, as in PostgreSQL.
 */
package org.geoquilt.expression.function.math;
