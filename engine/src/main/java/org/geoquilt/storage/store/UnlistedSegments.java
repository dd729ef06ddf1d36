package org.geoquilt.storage.store;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.layer.LayerManifest;
import org.geoquilt.storage.layer.MergedParts;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deals with the segments that a start finds in no manifest.
 *
 * <p>A merged segment is deleted only if its storage's manifest has been read and does not list it,
 * as after a crash in a merge. A manifest that cannot be read goes to {@code abandoned/unlisted},
 * with a link to every file that it may list. Its rows count as missing, so peers can repair them,
 * and it is tried again until it can be read.
 */
final class UnlistedSegments {
  private static final Logger LOG = LoggerFactory.getLogger(UnlistedSegments.class);

  /**
   * The pause between attempts doubles up to this, since a bad sector can make each of them slow.
   */
  private static final int MOST_SKIPPED_ROUNDS = 16;

  private final SegmentStore store;
  private final SegmentDirectory directory;
  private final Volume aside;
  private boolean hasManifests = true;
  private long round;

  UnlistedSegments(SegmentStore store, SegmentDirectory directory) {
    this.store = store;
    this.directory = directory;
    aside = directory.abandoned("unlisted");
  }

  /**
   * Sets aside what may be the last copy of its rows, and returns the merged parts that can then
   * go.
   */
  Set<Long> setAside(List<StoredSegment> found, List<Path> unreadManifests) {
    Set<Long> unlisted =
        Stream.concat(
                found.stream().map(stored -> stored.segment().part()),
                directory.quarantined().values().stream())
            .filter(part -> !store.layers().uses(part))
            .collect(Collectors.toSet());
    Set<Long> merged = Sets.filter(unlisted, MergedParts::isMerged);
    try {
      if (unreadManifests.isEmpty()) {
        link(
            Sets.filter(merged, part -> !store.layers().hasManifestFor(part)),
            found,
            directory.abandoned("without-manifest"));
      } else {
        link(unlisted, found, aside.createDirectories());
        for (Path manifest : unreadManifests) {
          Files.move(
              manifest, aside.path().resolve(UUID.randomUUID() + "-" + manifest.getFileName()));
        }
        aside.disk().syncDirectory(aside.path());
      }
    } catch (IOException e) {
      throw DiskErrors.of("keep unlisted segments", aside.path().getParent(), e);
    }
    return merged;
  }

  private void link(Set<Long> parts, List<StoredSegment> found, Volume into) throws IOException {
    if (parts.isEmpty()) {
      return;
    }
    into.createDirectories();
    for (StoredSegment stored : found) {
      // Of the log's segments, a manifest can list only those without rows, as release 0.3's did.
      if (parts.contains(stored.segment().part())
          && !(stored.isInMemory() && stored.segment().rows() > 0)) {
        SegmentDirectory.link(stored, into.path(), true);
      }
    }
    for (long part : parts) {
      directory.linkQuarantined(part, into.path());
    }
    into.disk().syncDirectory(into.path());
  }

  /**
   * Takes back the layers of the manifests that can be read by now. It is for one thread at a time.
   */
  void retry() {
    round++;
    if (!hasManifests || (Long.bitCount(round) > 1 && round % MOST_SKIPPED_ROUNDS != 0)) {
      return;
    }
    try {
      ManifestFiles manifests = new ManifestFiles(aside, directory.cluster());
      List<Path> files = Files.isDirectory(aside.path()) ? manifests.list() : List.of();
      int left = files.size();
      for (Path file : files) {
        Optional<LayerManifest> manifest = manifests.read(file);
        if (manifest.isPresent() && takeBack(manifest.get())) {
          LOG.warn("{} can be read again, and its rows are taken back", file);
          Files.delete(file);
          left--;
        }
      }
      hasManifests = left > 0;
      if (!hasManifests && !files.isEmpty()) {
        MoreFiles.deleteRecursively(aside.path(), RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw DiskErrors.of("take back unlisted segments", aside.path(), e);
    }
  }

  /** The layers come first, since garbage collection deletes a part that no layer uses. */
  private boolean takeBack(LayerManifest manifest) throws IOException {
    if (!store.layers().adopt(manifest)) {
      return false;
    }
    for (PartRef part : store.layers().partsOf(manifest.storage())) {
      if (!SegmentSet.coverage(store.segmentsOf(part)).contains(part.footprint())) {
        directory.linkBack(part.id(), aside.path()).forEach(store::publish);
      }
    }
    return true;
  }
}
