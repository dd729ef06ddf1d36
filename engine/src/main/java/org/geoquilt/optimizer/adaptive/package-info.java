/**
 * Adaptive rewrites, which run a small plan of their own at the gateway and put what it found into
 * the query's.
 *
 * <p>They read the query's snapshot, and return a plan with the same rows. EXPLAIN shows the plan
 * before them.
 */
package org.geoquilt.optimizer.adaptive;
