package org.geoquilt.cluster.write.load;

/** Decides whether the workers' disks have room for a load's lasting rows. */
public interface RoomCheck {
  RoomCheck NONE = (_, _) -> {};

  /**
   * Throws to refuse the load.
   *
   * @param areSent whether the rows are on those disks already. If not, they fit in an epoch
   */
  void require(long rows, boolean areSent);
}
