package org.geoquilt.cluster.write.load;

/** Memory accounting: the account to which one load charges the rows that it keeps on the heap. */
public interface LoadMemory {
  /** For a load that no client keeps open, such as an epoch. */
  LoadMemory UNCOUNTED =
      new LoadMemory() {
        @Override
        public boolean isScarce() {
          return false;
        }

        @Override
        public void resize(long bytes) {}
      };

  /** Whether its user's loads keep so much that this one should spill what it can. */
  boolean isScarce();

  /** Charges so many bytes in place of the last. It fails with 53200 only if they are more. */
  void resize(long bytes);
}
