/**
 * The query optimiser, which takes every planning decision. {@link Optimizer} is its entry point.
 *
 * <p>A logical plan passes through {@code rule} (rewrites), {@code joinorder} (the order and
 * strategy of spatial joins) and {@code distribution} (exchanges and pruning). The decisions are
 * written into the plan, where operators follow them and {@code explain} prints them. Only {@code
 * adaptive} reads rows; all else is a function of the plan and the snapshot.
 */
package org.geoquilt.optimizer;
