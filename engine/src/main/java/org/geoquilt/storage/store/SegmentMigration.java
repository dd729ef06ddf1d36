package org.geoquilt.storage.store;

import static org.geoquilt.storage.Segment.RUN_ROWS;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.PartIdentity;
import org.geoquilt.storage.SegmentSchema;
import org.geoquilt.storage.buffer.BufferPool;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.format.SegmentFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An in-place migration: adopts the segments of release 0.1, which do not say whose they are. The
 * caller must have evidence that the directory is this cluster's, and each file must agree with
 * what the catalog knows of its part, and with that part's other files. One is replaced at a time,
 * by a rename, so this may be killed and begun again at any point.
 */
public final class SegmentMigration {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentMigration.class);

  /**
   * What the catalog knows of a part.
   *
   * @param schemas those that its table has had. A column may be added before a worker has migrated
   */
  public record Expectation(
      List<SegmentSchema> schemas, KeyRanges footprint, long rows, Box extent) {
    public Expectation(SegmentSchema schema, KeyRanges footprint, long rows, Box extent) {
      this(List.of(schema), footprint, rows, extent);
    }

    boolean admits(SegmentFile segment) {
      return admitsFooter(segment) && isInExtent(segment.runBounds());
    }

    /** Where its bounds lie in a bad block, it goes by the boxes of the rows that do not. */
    boolean admitsDamaged(SegmentFile segment) {
      return admitsFooter(segment)
          && unlessBad(() -> isInExtent(segment.runBounds()))
              .orElseGet(
                  () ->
                      IntStream.range(0, Math.ceilDiv(segment.rows(), RUN_ROWS))
                          .allMatch(run -> unlessBad(() -> isInExtent(segment, run)).orElse(true)));
    }

    private static Optional<Boolean> unlessBad(BooleanSupplier test) {
      try {
        return Optional.of(test.getAsBoolean());
      } catch (SqlException e) {
        if (e.state() != SqlState.DATA_CORRUPTED) {
          throw e;
        }
        return Optional.empty();
      }
    }

    private boolean admitsFooter(SegmentFile segment) {
      boolean whole = segment.coverage().contains(footprint);
      return (whole ? segment.rows() == rows : segment.rows() <= rows)
          && (segment.rows() == 0 || schemas.contains(segment.schema()));
    }

    private boolean isInExtent(SegmentFile segment, int run) {
      int first = run * RUN_ROWS;
      double[] boxes = new double[4 * Math.min(RUN_ROWS, segment.rows() - first)];
      segment.readBoxes(first, first + boxes.length / 4, boxes);
      return isInExtent(boxes);
    }

    private boolean isInExtent(float[] runs) {
      return isInExtent(IntStream.range(0, runs.length).mapToDouble(at -> runs[at]).toArray());
    }

    private boolean isInExtent(double[] boxes) {
      Box allowed = extent.inSinglePrecision();
      return IntStream.iterate(0, at -> at < boxes.length, at -> at + 4)
          .mapToObj(at -> new Box(boxes[at], boxes[at + 1], boxes[at + 2], boxes[at + 3]))
          .allMatch(box -> box.isEmpty() || allowed.contains(box));
    }
  }

  private final Volume volume;
  private final UUID cluster;
  private final Map<Long, Expectation> parts;
  private final SegmentDirectory directory;

  /** A part that is not among these is garbage, which clean-up deletes once it is adopted. */
  public SegmentMigration(Volume volume, UUID cluster, Map<Long, Expectation> parts) {
    this.volume = volume;
    this.cluster = cluster;
    this.parts = parts;
    directory = new SegmentDirectory(volume, cluster, BufferPool.COMMON);
  }

  /** Needs room for the largest segment, and fails with 53100 without. */
  public void run() {
    try {
      for (Path file : directory.tidy()) {
        adopt(file);
      }
      directory.corruptFiles().forEach(this::keepForSalvage);
      setAsideContradictions();
    } catch (IOException e) {
      throw DiskErrors.of("upgrade the segments", volume.path(), e);
    }
  }

  private void adopt(Path file) throws IOException {
    try (LegacySegment old = new LegacySegment(volume.disk(), file, BufferPool.COMMON)) {
      directory.write(file, out -> old.writeUpgraded(cluster, out), this::requireExpected);
    } catch (SqlException e) {
      if (e.getCause() instanceof IOException failedRead) {
        // It may pass, and no later start would look at this file again.
        throw DiskErrors.of("upgrade " + file.getFileName(), volume.path(), failedRead);
      }
      switch (e.state()) {
        case FEATURE_NOT_SUPPORTED -> LOG.debug("{} is not of release 0.1", file);
        case DATA_CORRUPTED -> {
          LOG.error("{} is not adopted: {}", file, e.getMessage());
          keepForSalvage(file);
        }
        default -> throw e;
      }
    }
  }

  /**
   * Copies a file that is damaged, or that release 0.1 set aside, as a corrupt one that {@link
   * Salvage} can read. It is used only if its rows have no sound copy.
   */
  private void keepForSalvage(Path file) {
    try (LegacySegment old = LegacySegment.damaged(volume.disk(), file, BufferPool.COMMON)) {
      directory.writeCorrupt(file, out -> old.writeUnchecked(cluster, out), this::requireNeeded);
    } catch (IOException | SqlException e) {
      LOG.info("{} is not kept for a salvage: {}", file, e.getMessage());
    }
  }

  private void requireNeeded(SegmentFile segment) {
    Expectation expected = parts.get(segment.part());
    if (expected == null || !expected.admitsDamaged(segment)) {
      throw segment.blocks().corruption("no table has a part with its rows");
    }
  }

  /**
   * Nothing says which of two is right, so both go, and other replicas make up for them. Those that
   * went before a kill still testify.
   */
  private void setAsideContradictions() throws IOException {
    List<StoredSegment> segments = new ArrayList<>();
    try {
      for (Path file : Iterables.concat(directory.tidy(), directory.strays())) {
        openOwn(file).ifPresent(segments::add);
      }
      Multimap<PartIdentity, StoredSegment> byPart =
          Multimaps.index(segments, stored -> stored.segment().identity());
      for (StoredSegment stored : segments) {
        if (byPart.get(stored.segment().identity()).stream()
            .anyMatch(other -> contradict(stored, other))) {
          directory.setAsideStray(stored.path(), "another file of its part has other rows");
        }
      }
    } finally {
      segments.forEach(StoredSegment::release);
    }
  }

  /** The store reports the others when it is opened. */
  private Optional<StoredSegment> openOwn(Path file) throws IOException {
    try {
      StoredSegment stored = new StoredSegment(volume.disk(), file, BufferPool.COMMON);
      if (stored.segment().identity().cluster().equals(cluster)) {
        return Optional.of(stored);
      }
      stored.release();
    } catch (SqlException e) {
      LOG.debug("{} is not compared: {}", file, e.getMessage());
    }
    return Optional.empty();
  }

  private static boolean contradict(StoredSegment one, StoredSegment other) {
    try {
      return !one.equals(other) && !SegmentComparison.agree(one.segment(), other.segment());
    } catch (SqlException damaged) {
      LOG.warn("{} is not compared: {}", one.path(), damaged.getMessage());
      return false;
    }
  }

  private void requireExpected(SegmentFile segment) {
    Expectation expected = parts.get(segment.part());
    if (expected != null && !expected.admits(segment)) {
      throw segment.blocks().corruption("its rows are not those of part " + segment.part());
    }
  }
}
