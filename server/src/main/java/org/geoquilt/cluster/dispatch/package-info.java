/**
 * What both halves of a query use: the task protocol ({@link Task}, {@link TaskReply}), and sending
 * tasks to replicas with retries and hedging ({@code Dispatch}). A gateway dispatches a query's
 * tasks, and a worker the tasks that those delegate.
 *
 * <p>For every key, a caller is given the rows of exactly one complete attempt. An attempt that
 * dies, stalls or finds its data missing contributes nothing, and its keys go to other replicas on
 * the same snapshot. If some of its rows were handed on early, they are left out of those. When a
 * key has no replica left the query fails; it never returns part of an answer as the whole.
 */
package org.geoquilt.cluster.dispatch;
