/**
 * The gateway that orders all loads: {@link CommitSchedule} gives turns to the large ones, and
 * {@link EpochCommitter} commits the small ones together.
 *
 * <p>No commit's safety depends on there being only one committer. The catalog's compare-and-set
 * and each load's fence decide what has committed.
 */
package org.geoquilt.cluster.write.committer;
