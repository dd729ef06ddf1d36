package org.geoquilt.metadata.version;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.metadata.version.ListChunking.Chunk;

/**
 * An object of the catalog or the layout, with the chunks that it is stored in; {@code
 * catalog.proto} has their messages.
 *
 * @param id of the index chunk
 * @param rules if they are so long that they have a chunk of their own, which loads share
 * @param statistics likewise; its one element
 */
record ChunkedEntry<V, E>(
    long id,
    V value,
    List<Chunk<E>> chunks,
    Optional<Chunk<TableRule>> rules,
    Optional<Chunk<TableStatistics>> statistics) {
  ChunkedEntry(long id, V value, List<Chunk<E>> chunks) {
    this(id, value, chunks, Optional.empty(), Optional.empty());
  }

  /** All that the index points to. */
  Stream<Chunk<?>> allChunks() {
    return Streams.concat(chunks.stream(), rules.stream(), statistics.stream());
  }

  Stream<Long> chunkIds() {
    return Stream.concat(Stream.of(id), allChunks().map(Chunk::id));
  }
}
