package org.geoquilt.catalog;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Chunking.Chunk;

/**
 * A table or the layout, with the chunks that it is stored in; {@code catalog.proto} has their
 * messages.
 *
 * @param id of the index chunk
 */
record Stored<V, E>(long id, V value, List<Chunk<E>> chunks) {

  Stream<Long> chunkIds() {
    return Stream.concat(Stream.of(id), chunks.stream().map(Chunk::id));
  }
}
