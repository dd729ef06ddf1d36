package org.geoquilt.storage.store;

import java.util.List;
import java.util.function.Consumer;
import org.geoquilt.storage.log.WriteAheadLog;

/**
 * A store's small segments, which are durable in a {@link WriteAheadLog} and are served from
 * memory.
 */
final class LoggedSegments implements AutoCloseable {
  /** While merges lag so far behind, new segments become files, which slows their writers. */
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private final SegmentDirectory directory;
  private final WriteAheadLog log;
  private volatile Consumer<StoredSegment> receiver;

  /**
   * Replays the log in the store's directory.
   *
   * @param recovered is given each segment that the log has now
   * @param added is given each segment that is appended later, once it is synced
   */
  LoggedSegments(
      SegmentDirectory directory,
      Consumer<StoredSegment> recovered,
      Consumer<StoredSegment> added) {
    this.directory = directory;
    receiver = recovered;
    log = WriteAheadLog.recover(directory.scratch(), this::open);
    receiver = added;
  }

  private void open(byte[] bytes, Runnable release) {
    StoredSegment stored = new StoredSegment(bytes, release);
    if (!stored.segment().identity().cluster().equals(directory.cluster())) {
      directory.noteForeign();
      throw stored.segment().blocks().corruption("it belongs to another cluster");
    }
    stored.verifyAll(() -> {});
    receiver.accept(stored);
  }

  /** Returns false, and stores nothing, if there is no room in memory. */
  boolean tryAppend(List<byte[]> segments) {
    if (log.liveBytes() > MAX_BYTES) {
      return false;
    }
    log.append(segments);
    return true;
  }

  @Override
  public void close() {
    log.close();
  }
}
