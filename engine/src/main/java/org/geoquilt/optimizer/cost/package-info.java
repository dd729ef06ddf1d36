/**
 * Estimates of how many rows a plan has.
 *
 * <p>They decide only how fast a query runs, never its answer.
 */
package org.geoquilt.optimizer.cost;
