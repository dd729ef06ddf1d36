/**
 * Grouping, and the aggregate functions.
 *
 * <p>Every aggregate has a <em>state</em> of a few ordinary columns, and merging the states of any
 * division of the rows gives the same result. That one law serves the tasks of a query and spills
 * to disk alike, and is why floating-point sums are kept exactly and rounded once.
 */
package org.geoquilt.operator.aggregate;
