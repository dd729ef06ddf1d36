/**
 * Functions of strings and bytes, and pattern matching. Positions in a string count code points,
 * from 1.
 */
package org.geoquilt.expression.function.text;
