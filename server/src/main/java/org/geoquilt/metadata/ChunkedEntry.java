package org.geoquilt.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.metadata.ListChunking.Chunk;

/**
 * A table or the layout, with the chunks that it is stored in; {@code catalog.proto} has their
 * messages.
 *
 * @param id of the index chunk
 */
record ChunkedEntry<V, E>(long id, V value, List<Chunk<E>> chunks) {

  Stream<Long> chunkIds() {
    return Stream.concat(Stream.of(id), chunks.stream().map(Chunk::id));
  }
}
