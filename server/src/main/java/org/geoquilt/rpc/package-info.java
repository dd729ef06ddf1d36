/**
 * Calls between nodes, with records as messages. All calls to a peer share one {@link Connection}.
 *
 * <p>A call ends in one of three ways: with all that the handler sent; with the {@code
 * SqlException} that the handler threw; or with an {@link RpcException}, after which the handler
 * may or may not have run. Only {@link PeerRoutes} tries again, and no wait outlasts a dead, paused
 * or unreachable peer by more than about 15 seconds. Streams hold only a few messages at a time, so
 * a slow reader slows its writer.
 *
 * <p>The event loop only moves bytes. Messages are encoded and decoded by the threads that send and
 * take them, and each handler runs on a virtual thread of its own, which is never interrupted. The
 * exception is a detached handler, which is given its request on the event loop.
 */
package org.geoquilt.rpc;
