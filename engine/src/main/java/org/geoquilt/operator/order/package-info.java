/** Operators that put rows in order: sorting, and the top N of all rows or of each group. */
package org.geoquilt.operator.order;
