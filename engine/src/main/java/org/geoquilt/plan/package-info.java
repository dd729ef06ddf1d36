/**
 * Query plans: trees of immutable records that say what to compute and can be sent to a worker.
 *
 * <p>Columns are known by position, and every node knows the types of its output.
 */
package org.geoquilt.plan;
