package org.geoquilt.storage.store;

import org.geoquilt.error.SqlException;
import org.geoquilt.storage.format.BlockOutput;
import org.geoquilt.storage.format.Blocks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Data scrubbing: reads a store's files to find damage early. It also writes the files of releases
 * 0.1 and 0.3 again, since they lack the checksums by which replicas mend each other's sectors.
 *
 * @param pause is called after each block
 */
record Scrubber(SegmentStore store, SegmentDirectory directory, Runnable pause) {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /** A file is written again only if so many times its size is free, so that no load fails. */
  private static final int ROOM = 4;

  void scrub(long part) {
    try (SegmentRefs refs = store.newRefs()) {
      for (StoredSegment stored : refs.segments(part)) {
        stored.verifyAll(pause);
        addSectorChecksums(stored);
      }
    } catch (SqlException e) {
      // Closing the references has set a corrupt segment aside.
      LOG.warn("scrub: {}", e.getMessage());
    }
  }

  private void addSectorChecksums(StoredSegment stored) {
    Blocks blocks = stored.segment().blocks();
    if (!stored.isInMemory()
        && !blocks.hasSectorChecksums()
        && directory.scratch().freeBytes() > ROOM * stored.bytes()) {
      directory
          .create(
              stored.segment().part(),
              out -> BlockOutput.addSectorChecksums(blocks, out, pause),
              _ -> true)
          .ifPresent(copy -> store.replace(stored, copy));
    }
  }
}
