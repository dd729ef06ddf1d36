package org.geoquilt.storage.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Digests of a directory's rows, by which replicas outvote a segment that one of them adopted from
 * release 0.1 in error. It reads the files themselves, so it works before a store is open.
 */
public final class SegmentDigests {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentDigests.class);

  /** What one file has at some keys. */
  public record Digest(KeyRanges keys, long hash) {}

  private final Volume volume;
  private final SegmentDirectory directory;

  public SegmentDigests(Volume volume, UUID cluster) {
    this.volume = volume;
    directory = new SegmentDirectory(volume, cluster, BufferPool.COMMON);
  }

  /** One for each file that has any of these keys. Those that were outvoted still testify. */
  public List<Digest> of(PartRef part, KeyRanges keys) {
    List<Digest> digests = new ArrayList<>();
    forEach(
        part,
        true,
        stored -> {
          KeyRanges shared = keys.intersection(stored.segment().coverage());
          if (!shared.isEmpty()) {
            digests.add(new Digest(shared, SegmentComparison.digest(stored.segment(), shared)));
          }
        });
    return digests;
  }

  /** The keys that each of a part's segments covers. */
  public Map<Path, KeyRanges> files(PartRef part) {
    Map<Path, KeyRanges> files = new HashMap<>();
    forEach(part, false, stored -> files.put(stored.path(), stored.segment().coverage()));
    return files;
  }

  /** The keys at which other replicas' digests bear a file out, and those at which any does not. */
  public record Tally(KeyRanges confirmed, KeyRanges disputed) {
    public static final Tally NONE = new Tally(KeyRanges.NONE, KeyRanges.NONE);

    /** One against one, nothing says which is right, so both lose. */
    public boolean isOutvoted() {
      return !confirmed.contains(disputed);
    }
  }

  /** Adds digests of the file's own keys to a tally. */
  public Tally count(Path file, Collection<Digest> others, Tally before) {
    List<Tally> tally = new ArrayList<>(List.of(before));
    read(
        file,
        stored ->
            others.forEach(other -> tally.add(count(stored.segment(), other, tally.getLast()))));
    return tally.getLast();
  }

  private static Tally count(SegmentFile segment, Digest other, Tally before) {
    return SegmentComparison.digest(segment, other.keys) == other.hash
        ? new Tally(before.confirmed.union(other.keys), before.disputed)
        : new Tally(before.confirmed, before.disputed.union(other.keys));
  }

  public void setAside(Path file) {
    directory.setAsideStray(file, "other replicas of its part have other rows");
  }

  /**
   * Sets a file aside like a corrupt one, so that a repair uses it only if no peer has its rows.
   */
  public void quarantine(Path file) {
    directory.quarantineUnderOwnName(file);
  }

  private void forEach(PartRef part, boolean withStrays, Consumer<StoredSegment> action) {
    try {
      for (Path file : directory.filesOf(part.id(), withStrays)) {
        read(
            file,
            stored -> {
              if (stored
                  .segment()
                  .identity()
                  .equals(new PartIdentity(directory.cluster(), part.id(), part.nonce()))) {
                action.accept(stored);
              }
            });
      }
    } catch (IOException e) {
      throw DiskErrors.of("list the segments", volume.path(), e);
    }
  }

  /** A file that is damaged or gone has no say. */
  private void read(Path file, Consumer<StoredSegment> action) {
    try {
      StoredSegment stored = directory.open(file);
      try {
        action.accept(stored);
      } finally {
        stored.release();
      }
    } catch (IOException | SqlException e) {
      LOG.warn("{} is not compared: {}", file, e.getMessage());
    }
  }
}
