package org.geoquilt.metadata;

/** Tells one load when it may try to commit. No commit's safety depends on it. */
public interface CommitOrder {
  /** With this, a load races the others for the head. */
  CommitOrder NONE =
      new CommitOrder() {
        @Override
        public void awaitTurn() {}

        @Override
        public void leave() {}
      };

  /** Is called before each attempt reads the head. It may throw to give up. */
  void awaitTurn();

  /** Is called before a wait for room, during which others must be able to make some. */
  void leave();
}
