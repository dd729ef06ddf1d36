package org.geoquilt.join.probe;

import it.unimi.dsi.fastutil.objects.Object2LongMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;

/**
 * Duplicate avoidance for one batch of probes with giants that come in pieces: the first piece to
 * match a probe reports the pair.
 */
final class PieceWitnesses {
  private record Pair(int probe, String giant, double distance) {}

  private final Object2LongMap<Pair> first = new Object2LongOpenHashMap<>();

  /** Equal giants in several rows each keep their match, since they have the same piece. */
  Matches keepFirst(Matches found) {
    GeometryIndex side = found.side().geometries();
    if (!side.hasPieces()) {
      return found;
    }
    return found.keep(
        match -> {
          GeometryIndex.Piece piece = side.piece(found.rows()[match]);
          Pair pair = new Pair(found.probes()[match], piece.giant(), piece.distance());
          return first.computeIfAbsent(pair, _ -> piece.key()) == piece.key();
        });
  }
}
