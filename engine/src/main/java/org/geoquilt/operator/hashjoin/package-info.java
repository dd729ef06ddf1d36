/**
 * The hash join, and the step from candidate pairs to output rows that spatial joins share with it.
 *
 * <p>The right side is built and the left one probes. A join that spills gives the same rows.
 */
package org.geoquilt.operator.hashjoin;
