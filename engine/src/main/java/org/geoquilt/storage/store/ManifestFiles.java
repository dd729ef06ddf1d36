package org.geoquilt.storage.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.geoquilt.storage.disk.DiskErrors;
import org.geoquilt.storage.disk.DiskFile;
import org.geoquilt.storage.disk.Volume;
import org.geoquilt.storage.layer.LayerManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files that hold a store's {@link LayerManifest}s, one for each storage. A file is replaced by
 * a rename. It has its content twice, so that one bad sector does not cost the worker a table.
 *
 * <pre>
 * File := Copy Copy
 * Copy := Magic:i32 Version:i32 Length:i32 Manifest Padding Crc32c:i32     a multiple of 4 KiB
 * </pre>
 */
final class ManifestFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ManifestFiles.class);

  /** "GQLM". */
  private static final int MAGIC = 0x47514c4d;

  private static final int VERSION = 2;
  private static final int FRAME_BYTES = 4 * Integer.BYTES;
  private static final int SECTOR_BYTES = 4096;

  private final Volume volume;

  /** It names the cluster, so that another cluster's manifests are left alone. */
  private final String suffix;

  private final List<Path> damaged = new ArrayList<>();

  ManifestFiles(Volume volume, UUID cluster) {
    this.volume = volume;
    suffix = "-" + cluster + ".layers";
  }

  /** Leaves out those that are damaged or cannot be read, whose rows are then missing here. */
  List<LayerManifest> readAll() {
    List<LayerManifest> manifests = new ArrayList<>();
    try {
      for (Path file : list()) {
        read(file).ifPresentOrElse(manifests::add, () -> noteDamaged(file));
      }
    } catch (IOException e) {
      throw DiskErrors.of("list the layers", volume.path(), e);
    }
    return manifests;
  }

  List<Path> list() throws IOException {
    try (Stream<Path> files = Files.list(volume.path())) {
      return files.filter(each -> each.toString().endsWith(suffix)).toList();
    }
  }

  /** Returns nothing if neither copy can be read now. */
  Optional<LayerManifest> read(Path file) throws IOException {
    return soundCopies(file).stream().findFirst();
  }

  private void noteDamaged(Path file) {
    LOG.error(
        "{} is damaged or cannot be read; its rows are missing here until they are read or copied",
        file);
    damaged.add(file);
  }

  /** The files that {@link #readAll} could not read. */
  List<Path> damaged() {
    return damaged;
  }

  /** Whether the storage's file is there, and both its copies are sound. */
  boolean isSound(long storage) {
    try {
      return soundCopies(volume.path().resolve(storage + suffix)).size() == 2;
    } catch (IOException _) {
      return false;
    }
  }

  private List<LayerManifest> soundCopies(Path path) throws IOException {
    List<LayerManifest> copies = new ArrayList<>();
    int size = Math.toIntExact(Files.size(path) / 2);
    for (int copy = 0; copy < 2 && size >= FRAME_BYTES; copy++) {
      byte[] bytes = new byte[size];
      try (DiskFile file = volume.disk().open(path, StandardOpenOption.READ)) {
        file.read((long) copy * size, ByteBuffer.wrap(bytes));
      } catch (IOException e) {
        LOG.debug("could not read {}: {}", path, e.toString());
        continue;
      }
      ByteBuffer frame = ByteBuffer.wrap(bytes);
      if (frame.getInt(size - Integer.BYTES) == checksum(bytes) && frame.getInt() == MAGIC) {
        int version = frame.getInt();
        checkState(version <= VERSION, "a later release wrote %s", path);
        byte[] content = new byte[frame.getInt()];
        frame.get(content);
        copies.add(LayerManifest.decode(content, version));
      }
    }
    return copies;
  }

  private static int checksum(byte[] copy) {
    return Hashing.crc32c().hashBytes(copy, 0, copy.length - Integer.BYTES).asInt();
  }

  void write(LayerManifest manifest) {
    Path finished = volume.path().resolve(manifest.storage() + suffix);
    if (manifest.layers().isEmpty()) {
      volume.disk().delete(finished);
      return;
    }
    byte[] copy = framed(manifest.encode());
    try {
      volume.replaceFile(manifest.storage() + suffix, Bytes.concat(copy, copy));
    } catch (IOException e) {
      throw DiskErrors.of("write a list of layers", volume.path(), e);
    }
  }

  private static byte[] framed(byte[] content) {
    byte[] copy = new byte[Math.ceilDiv(content.length + FRAME_BYTES, SECTOR_BYTES) * SECTOR_BYTES];
    ByteBuffer frame =
        ByteBuffer.wrap(copy).putInt(MAGIC).putInt(VERSION).putInt(content.length).put(content);
    frame.putInt(copy.length - Integer.BYTES, checksum(copy));
    return copy;
  }
}
