/**
 * Quorum writes: {@link QuorumWriter} gets the parts of a load or an epoch onto the replicas of
 * their tiles, through a {@link Transport}.
 *
 * <p>{@code WriteQuorum} has the rule by which rows are saved. Nothing here makes them visible.
 */
package org.geoquilt.cluster.write.quorum;
