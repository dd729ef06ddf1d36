/**
 * The comparison operators of all types. They agree with {@code ValueOrder}, and so with sorts and
 * joins.
 */
package org.geoquilt.expression.function.comparison;
