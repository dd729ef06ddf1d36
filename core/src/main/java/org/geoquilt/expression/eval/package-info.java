/**
 * The vectorised interpreter. It knows the special forms, and no function of the library.
 *
 * <p>It never computes a value for a row that an earlier condition rejected, so such a row costs
 * nothing and can raise no error.
 */
package org.geoquilt.expression.eval;
