package org.geoquilt.cluster.write.load;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.geoquilt.storage.disk.ScratchFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.write.PartSorter;

/**
 * The sorted runs of one load that are too short to get files of their own. They add up, since each
 * savepoint and each read may end a part. When they must leave the heap they share one file, so
 * that they take only one descriptor.
 */
final class ShortRuns implements AutoCloseable {
  /** A sealed part keeps about this much besides its rows. */
  private static final long PART_BYTES = 2 << 10;

  private final ScratchFile file;
  private final List<PartSorter> sealedOnHeap = new ArrayList<>();
  private long sealedBytes;
  private long sealedParts;

  ShortRuns(Volume scratch) {
    file = new ScratchFile(scratch);
  }

  void noteSealed(PartSorter sorter) {
    sealedOnHeap.add(sorter);
    sealedBytes += sorter.shortRunBytes();
    sealedParts++;
  }

  /** Returns what the sealed parts and the runs of these open ones keep on the heap. */
  long heapBytes(Collection<PartSorter> open) {
    return PART_BYTES * sealedParts
        + sealedBytes
        + open.stream().mapToLong(PartSorter::shortRunBytes).sum();
  }

  void spill(Collection<PartSorter> open) {
    open.forEach(sorter -> sorter.spillShortRuns(file));
    sealedOnHeap.forEach(sorter -> sorter.spillShortRuns(file));
    sealedOnHeap.clear();
    sealedBytes = 0;
  }

  @Override
  public void close() {
    file.close();
  }
}
