package org.geoquilt.metadata.version;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Structural sharing: cuts a list into chunks, so that a small change to it rewrites few of them.
 */
final class ListChunking {
  /** A run of a list's elements, stored once under an id that is never used again. */
  record Chunk<T>(long id, List<T> elements) {}

  private ListChunking() {}

  /**
   * Chunks of at most {@code size} elements that add up to the list. An old chunk is kept if it is
   * at least half full and still occurs whole, so at least every other chunk is half full.
   */
  static <T> List<Chunk<T>> cut(
      List<T> list, List<Chunk<T>> old, int size, Function<List<T>, Chunk<T>> create) {
    Map<T, Chunk<T>> byFirst = new HashMap<>();
    for (Chunk<T> chunk : old) {
      if (2 * chunk.elements.size() >= size) {
        byFirst.put(chunk.elements.getFirst(), chunk);
      }
    }
    List<Chunk<T>> chunks = new ArrayList<>();
    int uncut = 0;
    int at = 0;
    while (at < list.size()) {
      Chunk<T> kept = byFirst.get(list.get(at));
      if (kept != null && occursAt(kept.elements, list, at)) {
        addFresh(list.subList(uncut, at), size, create, chunks);
        chunks.add(kept);
        at += kept.elements.size();
        uncut = at;
      } else {
        at++;
      }
    }
    addFresh(list.subList(uncut, at), size, create, chunks);
    return chunks;
  }

  private static <T> boolean occursAt(List<T> run, List<T> list, int at) {
    return at + run.size() <= list.size() && list.subList(at, at + run.size()).equals(run);
  }

  private static <T> void addFresh(
      List<T> run, int size, Function<List<T>, Chunk<T>> create, List<Chunk<T>> chunks) {
    for (int from = 0; from < run.size(); from += size) {
      chunks.add(create.apply(List.copyOf(run.subList(from, Math.min(from + size, run.size())))));
    }
  }
}
