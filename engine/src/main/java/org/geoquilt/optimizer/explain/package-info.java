/**
 * The text of EXPLAIN.
 *
 * <p>It reports what the plan says, and never works a decision out again.
 */
package org.geoquilt.optimizer.explain;
