/** Functions of arrays, which have one dimension and start at 1. */
package org.geoquilt.expression.function.array;
