package org.geoquilt.storage.write;

/** The heap on which copies of sorted runs may lie. Thread-safe. */
public interface RunHeap {
  RunHeap NONE =
      new RunHeap() {
        @Override
        public boolean tryTake(long bytes, long held) {
          return false;
        }

        @Override
        public void giveBack(long bytes) {}
      };

  /** Returns whether a part that holds some bytes already gets so many more. */
  boolean tryTake(long bytes, long held);

  void giveBack(long bytes);
}
