package org.geoquilt.cluster.controller;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.disk.WatchedDisk;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.store.SegmentStore;

/** A node tells what it fills its disk with. That is asked in full only during a shortage. */
public final class DiskSurvey {
  /**
   * One node's use of its disk.
   *
   * @param disk the same for all nodes that share a file system
   * @param wantedBytes the free space that the node's lasting rows call for
   * @param freeBytes the free space that there is
   * @param passingBytes in scratch files, temporary tables, uncommitted loads and garbage
   * @param historyBytes in rows that only earlier versions read
   * @param lastingBytes in the rows of lasting tables and of history
   * @param peakBytes the most that the node has lately had on the disk
   * @param hasMetAQuota whether a write has just found no room, though the free space shows some
   * @param isUnwritable whether the node is sick because no write succeeds
   */
  record Use(
      String disk,
      long wantedBytes,
      long freeBytes,
      long passingBytes,
      long historyBytes,
      long lastingBytes,
      long peakBytes,
      boolean hasMetAQuota,
      boolean isUnwritable) {
    Use(String disk, long wantedBytes, long freeBytes, long passingBytes, long historyBytes) {
      this(disk, wantedBytes, freeBytes, passingBytes, historyBytes, 0, 0, false, false);
    }
  }

  /** Asks a worker without having it look at its tables, so all its rows count as lasting. */
  static final RpcMethod.Unary<EmptyMessage, Use> GLANCE =
      new RpcMethod.Unary<>("control/DiskRoom", EmptyMessage.class, Use.class);

  static final RpcMethod.Unary<EmptyMessage, Use> METHOD =
      new RpcMethod.Unary<>("control/DiskUse", EmptyMessage.class, Use.class);

  /** Unlike a host's name, it is the same in all the containers of a machine. */
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private DiskSurvey() {}

  /** Lets the controller ask a gateway, which has only scratch files. */
  public static void serve(RpcServer server, Volume volume) {
    server.serve(METHOD, _ -> use(volume, 0, 0, 0));
  }

  /** Lets the controller ask a worker. */
  public static void serve(
      RpcServer server, Volume volume, SegmentStore store, Supplier<Snapshot> latest) {
    server.serve(GLANCE, _ -> use(volume, store.bytes(), 0, 0));
    server.serve(METHOD, _ -> store.layers().consistently(() -> use(volume, store, latest.get())));
  }

  private static Use use(Volume volume, SegmentStore store, Snapshot latest) {
    List<ChangeLog> lasting =
        latest.tables().stream()
            .filter(table -> !latest.namespace().isTemporary(table))
            .map(Table::log)
            .toList();
    Set<Long> present = new HashSet<>();
    Set<Long> kept = new HashSet<>();
    lasting.forEach(log -> present.addAll(SizeSurvey.partsOf(log, store)));
    Stream.concat(lasting.stream(), latest.history().logs().stream())
        .flatMap(ChangeLog::withAttached)
        .flatMap(
            log -> Stream.concat(log.listedParts(), store.layers().partsOf(log.storage()).stream()))
        .map(PartRef::id)
        .forEach(kept::add);
    return use(
        volume,
        store.bytesOf(kept::contains),
        store.bytesOf(part -> !kept.contains(part)),
        store.bytesOf(Sets.difference(kept, present)::contains));
  }

  private static Use use(Volume volume, long lasting, long passing, long history) {
    WatchedDisk disk = volume.disk();
    Path path = volume.path();
    try {
      return disk.timed(
          () ->
              new Use(
                  (Files.isReadable(BOOT_ID) ? Files.readString(BOOT_ID) : "")
                      + Files.getAttribute(path, "unix:dev"),
                  WatchedDisk.wantedBytes(path, lasting),
                  path.toFile().getUsableSpace(),
                  passing + disk.recentTemporaryBytes(),
                  history,
                  lasting,
                  Math.max(disk.peakBytes(), lasting + passing),
                  disk.hasMetAQuota(),
                  disk.failsProbes()));
    } catch (IOException e) {
      throw DiskErrors.of("look at the disk", path, e);
    }
  }
}
