package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.Parser;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;

/**
 * Reads the immutable chunks of versions. It can read those of some tables ahead, level by level.
 * With the root's hints, a few commits to a few tables cost their readers one round trip.
 * Thread-safe.
 */
final class ChunkReader {
  /** This bounds the memory of one level. The rest are read one by one. */
  private static final int MOST_AHEAD = 16;

  private final MetadataStore store;
  private final Map<Long, MetadataStore.Entry> ahead = new ConcurrentHashMap<>();

  ChunkReader(MetadataStore store) {
    this.store = store;
  }

  private static String pathOf(long id) {
    return CatalogEntries.path(CatalogEntries.CHUNKS, id);
  }

  <T> T read(long id, Parser<T> type) {
    MetadataStore.Entry entry =
        Optional.ofNullable(ahead.get(id))
            .or(() -> store.read(pathOf(id)))
            .orElseThrow(VersionReader::forgotten);
    return EntryFormat.decode(pathOf(id), entry.data(), type);
  }

  /**
   * Decodes something, with the chunks at hand that are not decoded yet: those of these tables, and
   * the recent ones.
   */
  <T> T readingAhead(
      Stream<Long> tables, List<Long> recent, LongPredicate isDecoded, Supplier<T> decode) {
    List<Long> indexes = wanted(tables, isDecoded);
    Set<Long> fetched = new LinkedHashSet<>(indexes);
    fetched.addAll(wanted(recent.stream(), isDecoded));
    try {
      fetch(List.copyOf(fetched));
      List<Long> runs =
          wanted(
              indexes.stream()
                  .filter(id -> !isDecoded.test(id))
                  .flatMap(
                      id ->
                          read(id, CatalogProto.TableIndex.parser()).getChangeRunsList().stream()),
              isDecoded.or(fetched::contains));
      fetched.addAll(runs);
      fetch(runs);
      return decode.get();
    } finally {
      fetched.forEach(ahead::remove);
    }
  }

  private static List<Long> wanted(Stream<Long> ids, LongPredicate isDecoded) {
    return ids.filter(id -> !isDecoded.test(id)).limit(MOST_AHEAD).toList();
  }

  private void fetch(List<Long> ids) {
    if (!ids.isEmpty()) {
      Streams.forEachPair(
          ids.stream(),
          store.readEach(Lists.transform(ids, ChunkReader::pathOf)).stream(),
          (id, entry) -> entry.ifPresent(found -> ahead.put(id, found)));
    }
  }
}
