/**
 * The worker's half of a query: schedules tasks on the cores, and runs each on the worker's
 * segments.
 *
 * <p>A task is stateless, so any replica can run it, or run it again. Where the worker lacks rows
 * of its snapshot, it ends as missing, and never as empty. A task that waits gives up its core, so
 * tasks that wait for each other cannot deadlock. Nothing here depends on {@code cluster.gateway}.
 */
package org.geoquilt.cluster.worker;
