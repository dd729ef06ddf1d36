/**
 * One transaction's writes, from its first statement to its commit: a {@link Load} gathers them in
 * a {@link WriteSet}, sorts its rows, and checks its keys and conflicts.
 *
 * <p>{@code GroupCommit} sends a small load to the committer, and {@code LoadCommitter} commits any
 * other in a {@link Turn}. Both reach the committer only through {@link Committers}.
 */
package org.geoquilt.cluster.write.load;
