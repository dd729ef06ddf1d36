/**
 * The three kinds of process, each put together from the layers below: worker, gateway and
 * coordinator.
 *
 * <p>A node keeps everything in one directory, which no other process can use meanwhile. It trusts
 * nothing that it finds there to be recent, and serves nothing until it has seen that the catalog
 * is the one it knew. It may be killed at any moment; closing it only tells the others sooner.
 */
package org.geoquilt.node;
