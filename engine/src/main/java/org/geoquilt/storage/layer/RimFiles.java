package org.geoquilt.storage.layer;

import com.google.common.collect.Iterables;
import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.disk.CacheFiles;
import org.geoquilt.storage.format.SegmentFile;

/**
 * Keeps a worker's {@link Rim}s in files. Each segment has a file that is named by its contents, so
 * a large base is written once, and comes back with the same bytes, which its stored join indexes
 * need. A rim that is read is as true as it was: up to the version that it had checked. For one
 * thread at a time. See journal/stored-rims.md.
 *
 * <pre>
 * Rim   := Oldest:i64 Checked:i64 Layer Layer Layer      base, recent and added
 * Layer := Ranges:i32 (First:i64 End:i64)* Rows:utf Tombstones:utf      a file's name, or empty
 * </pre>
 */
public final class RimFiles {
  /** The segments are given by the names of their files. Each list has one at most. */
  private record StoredLayer(KeyRanges keys, List<String> rows, List<String> tombstones) {
    void writeTo(ByteArrayDataOutput out) {
      out.writeInt(keys.size());
      for (int range = 0; range < keys.size(); range++) {
        out.writeLong(keys.firstKey(range));
        out.writeLong(keys.endKey(range));
      }
      out.writeUTF(Iterables.getOnlyElement(rows, ""));
      out.writeUTF(Iterables.getOnlyElement(tombstones, ""));
    }

    static StoredLayer readFrom(ByteArrayDataInput in) {
      long[] bounds = new long[2 * in.readInt()];
      Arrays.setAll(bounds, _ -> in.readLong());
      return new StoredLayer(new KeyRanges(bounds), readName(in), readName(in));
    }

    private static List<String> readName(ByteArrayDataInput in) {
      String name = in.readUTF();
      return name.isEmpty() ? List.of() : List.of(name);
    }
  }

  private record StoredRim(List<StoredLayer> layers, long oldest, long checked) {
    byte[] encode() {
      ByteArrayDataOutput out = ByteStreams.newDataOutput();
      out.writeLong(oldest);
      out.writeLong(checked);
      layers.forEach(layer -> layer.writeTo(out));
      return out.toByteArray();
    }

    static StoredRim decode(byte[] bytes) {
      ByteArrayDataInput in = ByteStreams.newDataInput(bytes);
      long oldest = in.readLong();
      long checked = in.readLong();
      List<StoredLayer> layers = Stream.generate(() -> StoredLayer.readFrom(in)).limit(3).toList();
      return new StoredRim(layers, oldest, checked);
    }
  }

  private final CacheFiles files;

  /** What this process has last written under each rim's name. */
  private final Map<String, StoredRim> written = new HashMap<>();

  public RimFiles(CacheFiles files) {
    this.files = files;
  }

  /**
   * Makes these the only rims on the disk, as far as that has room.
   *
   * @param rims by names that are equal only for copies of the same history of one table
   */
  public void replaceAll(Map<String, Rim> rims) {
    Set<String> present = new HashSet<>(files.names());
    Set<String> wanted = new HashSet<>();
    (files.isShortOfRoom() ? Map.<String, Rim>of() : rims)
        .forEach((name, rim) -> write(name, rim, present, wanted));
    written.keySet().retainAll(wanted);
    present.stream().filter(name -> !wanted.contains(name)).forEach(files::delete);
  }

  /** The file that names the segments is written last, so a crash leaves the old rim or the new. */
  private void write(String name, Rim rim, Set<String> present, Set<String> wanted) {
    for (SegmentFile segment : rim.segments().toList()) {
      String own = nameOf(segment);
      if (!present.contains(own) && !files.writeBytes(own, bytesOf(segment))) {
        return;
      }
      present.add(own);
      wanted.add(own);
    }
    List<StoredLayer> layers =
        Stream.of(rim.base(), rim.recent(), rim.added())
            .map(
                each ->
                    new StoredLayer(each.keys(), namesOf(each.rows()), namesOf(each.tombstones())))
            .toList();
    StoredRim stored = new StoredRim(layers, rim.oldest(), rim.checked());
    if ((present.contains(name) && stored.equals(written.get(name)))
        || files.writeBytes(name, stored.encode())) {
      written.put(name, stored);
      wanted.add(name);
    }
  }

  /** Returns the size of all the rims on the disk. */
  public long bytes() {
    return files.bytes();
  }

  /** Returns nothing unless all the files of the rim are whole and sound. */
  public Optional<Rim> read(String name) {
    StoredRim stored = files.readBytes(name).map(StoredRim::decode).orElse(null);
    if (stored == null) {
      return Optional.empty();
    }
    List<RimLayer> layers = new ArrayList<>();
    for (StoredLayer layer : stored.layers) {
      byte[] rows = readOnly(layer.rows);
      byte[] tombstones = readOnly(layer.tombstones);
      RimLayer read = RimLayer.of(layer.keys, rows, tombstones);
      if (!namesOf(read.rows()).equals(layer.rows)
          || !namesOf(read.tombstones()).equals(layer.tombstones)) {
        return Optional.empty();
      }
      layers.add(read);
    }
    return Optional.of(
        new Rim(layers.get(0), layers.get(1), layers.get(2), stored.oldest, stored.checked));
  }

  /** Returns null if no file is named, or if it cannot be read. */
  private byte[] readOnly(List<String> names) {
    return names.stream().findFirst().flatMap(files::readBytes).orElse(null);
  }

  private static List<String> namesOf(List<SegmentFile> segments) {
    return segments.stream().map(RimFiles::nameOf).toList();
  }

  private static String nameOf(SegmentFile segment) {
    return segment.blocks().fingerprint() + ".copy";
  }

  private static byte[] bytesOf(SegmentFile segment) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      segment.blocks().copyTo(bytes, _ -> Optional.empty());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
