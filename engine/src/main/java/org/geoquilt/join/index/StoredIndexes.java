package org.geoquilt.join.index;

import com.google.common.base.Enums;
import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.geoquilt.geometry.PointTree.Where;
import org.geoquilt.operator.memory.DerivedDataCache;
import org.geoquilt.operator.memory.DerivedDataCache.PairIndex;
import org.geoquilt.operator.memory.MemoryBudget;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.disk.CacheFiles;
import org.geoquilt.storage.format.SegmentFile;

/**
 * Keeps a worker's {@link JoinIndex}es in files, so that a restart reads them instead of testing
 * the geometry again. A file is named by the contents of its two segments, so it cannot be taken
 * for the index of any others. Thread-safe. See journal/warm-starts.md.
 *
 * <pre>
 * Record := Block:i32 Pairs         {@link JoinIndexBlock#encode}
 * </pre>
 */
public final class StoredIndexes {
  /** Fewer blocks are built again in a few milliseconds. */
  private static final int LEAST_BLOCKS = 4;

  /** An unfinished index is written again when it has grown by this factor. */
  private static final double NOTABLE_GROWTH = 1.2;

  private static final int MOST_FILES = 1024;

  /** The name of a file. It also says whether a query has used the index. */
  private record Name(String probes, String shapes, JoinIndex.Kind kind, boolean asked) {
    private static final Pattern FORM =
        Pattern.compile("(\\w+)-(\\w+)-(\\w+)-(\\w+)\\.(used|likely)");

    static Optional<Name> parse(String text) {
      Matcher parts = FORM.matcher(text);
      if (!parts.matches()) {
        return Optional.empty();
      }
      Where where = Enums.getIfPresent(Where.class, parts.group(3)).orNull();
      JoinIndex.Pairs pairs = Enums.getIfPresent(JoinIndex.Pairs.class, parts.group(4)).orNull();
      boolean asked = parts.group(5).equals("used");
      return where == null || pairs == null
          ? Optional.empty()
          : Optional.of(
              new Name(parts.group(1), parts.group(2), new JoinIndex.Kind(where, pairs), asked));
    }

    Name as(boolean used) {
      return new Name(probes, shapes, kind, used);
    }

    String text() {
      return String.join("-", probes, shapes, kind.where().name(), kind.pairs().name())
          + (asked ? ".used" : ".likely");
    }
  }

  private final CacheFiles files;
  private final MemoryBudget memory;
  private final DerivedDataCache cache;

  /** How many blocks each file has, if this process has read or written it. */
  private final Map<Name, Integer> storedBlocks = new HashMap<>();

  public StoredIndexes(CacheFiles files, MemoryBudget memory) {
    this.files = files;
    this.memory = memory;
    cache = memory.cache();
  }

  /**
   * Reads the indexes among some segments, as far as the cache has room, and returns how many
   * blocks it read. Those that queries had used come first.
   */
  public synchronized int load(List<SegmentFile> segments, Runnable checkpoint) {
    BiMap<String, Segment> strata = byFingerprint(segments);
    return files.names().stream()
        .flatMap(text -> Name.parse(text).stream())
        .filter(name -> isAmong(strata, name))
        .sorted(Comparator.comparing(name -> !name.asked))
        .mapToInt(name -> load(name, strata.get(name.probes), strata.get(name.shapes), checkpoint))
        .sum();
  }

  private int load(Name name, Segment probes, Segment shapes, Runnable checkpoint) {
    JoinIndex index = JoinIndex.of(probes, shapes, name.kind, cache);
    if (name.asked) {
      index.asked = true;
    }
    int[] blocks = new int[1];
    boolean whole =
        files.read(
            name.text(),
            bytes -> {
              checkpoint.run();
              blocks[0]++;
              byte[] pairs = Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length);
              index.restore(Ints.fromByteArray(bytes), JoinIndexBlock.decode(pairs), memory);
            });
    storedBlocks.put(name, whole ? blocks[0] : 0);
    return blocks[0];
  }

  /**
   * Writes the indexes that have grown, and deletes those of other segments. It writes no more once
   * the files are half as large as the segments, and deletes them all if the disk is nearly full.
   *
   * @param segments all that the worker has; the caller keeps them open
   */
  public synchronized void save(List<SegmentFile> segments) {
    BiMap<String, Segment> strata = byFingerprint(files.isShortOfRoom() ? List.of() : segments);
    storedBlocks.keySet().removeIf(name -> !isAmong(strata, name));
    files.names().stream()
        .filter(text -> Name.parse(text).filter(name -> isAmong(strata, name)).isEmpty())
        .forEach(files::delete);
    long mostBytes = segments.stream().mapToLong(file -> file.blocks().bodyBytes()).sum() / 2;
    for (PairIndex pair : cache.indexesOf(strata.values())) {
      String probes = strata.inverse().get(pair.one());
      String shapes = strata.inverse().get(pair.other());
      if (probes != null && shapes != null && pair.index() instanceof JoinIndex index) {
        Name name = new Name(probes, shapes, index.kind, index.asked);
        int[] built = index.builtBlocks();
        if (isDue(built.length, storedBlocks.getOrDefault(name, 0), index)
            && files.bytes() < mostBytes
            && files.names().size() < MOST_FILES) {
          write(name, index, built);
        }
      }
    }
  }

  private static boolean isDue(int built, int stored, JoinIndex index) {
    return built >= LEAST_BLOCKS
        && built > (built == index.candidateBlocks() ? stored : NOTABLE_GROWTH * stored);
  }

  private void write(Name name, JoinIndex index, int[] built) {
    // A block that is evicted meanwhile is left out.
    Stream<byte[]> records =
        Arrays.stream(built)
            .boxed()
            .flatMap(
                block ->
                    Stream.ofNullable(index.ifBuilt(block))
                        .map(pairs -> Bytes.concat(Ints.toByteArray(block), pairs.encode())));
    if (files.write(name.text(), records.iterator())) {
      storedBlocks.put(name, built.length);
      if (name.asked) {
        files.delete(name.as(false).text());
      }
    }
  }

  private static boolean isAmong(Map<String, Segment> strata, Name name) {
    return strata.containsKey(name.probes) && strata.containsKey(name.shapes);
  }

  /** Names the strata of the segments that have places by their contents. */
  public static BiMap<String, Segment> byFingerprint(List<SegmentFile> segments) {
    BiMap<String, Segment> strata = HashBiMap.create();
    for (SegmentFile file : segments) {
      if (file.schema().tiled() >= 0) {
        String fingerprint = file.blocks().fingerprint().toString();
        for (int stratum = 0; stratum < file.strata().size(); stratum++) {
          strata.put(fingerprint + "_" + stratum, file.strata().get(stratum));
        }
      }
    }
    return strata;
  }
}
