/**
 * Vectorised relational operators, each of which pulls batches from its inputs.
 *
 * <p>Opening an operator does no work; the first {@code next()} does. An operator closes its inputs
 * when it is closed, and accounts for all that it keeps. Apart from the order of rows, and of ties
 * under a limit, no answer depends on how the rows were divided among tasks, batches or spills.
 */
package org.geoquilt.operator;
