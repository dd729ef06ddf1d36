/**
 * The command line of a node's process: its options, the size of its JVM and its log.
 *
 * <p>Nothing here needs the client or the benchmarks, so they stay off a node's class path.
 */
package org.geoquilt.node.command;
