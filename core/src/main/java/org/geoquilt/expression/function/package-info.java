/**
 * What functions are defined with: the registry, overloads and their resolution, casts, and the
 * arguments of a call.
 *
 * <p>The functions themselves are in the subpackages, by subject. A class there is a
 * <em>family</em> if it has a {@code defineIn} method, and {@code BuiltinFunctions} lists all
 * families. No signature is defined twice.
 */
package org.geoquilt.expression.function;
