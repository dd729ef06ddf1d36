package org.geoquilt.storage.format;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Exhaustive search: splices a block from two bad copies where no checksum of a sector says which
 * is right, as in the files of release 0.3. Each run of sectors in which they differ is taken from
 * one or the other, until the block's checksum agrees.
 */
final class SectorSplice {
  /** Each run doubles the attempts, and so the chance that a wrong one passes the checksum. */
  private static final int MOST_RUNS = 4;

  private record Run(int from, int to) {}

  private SectorSplice() {}

  /** Splices the last of the copies with each of the others in turn. */
  static Optional<byte[]> search(Blocks.Identity block, List<byte[]> copies) {
    return copies.subList(0, copies.size() - 1).stream()
        .flatMap(other -> splices(copies.getLast(), other))
        .filter(block::matches)
        .findFirst();
  }

  private static Stream<byte[]> splices(byte[] own, byte[] other) {
    List<Run> sectors = differences(own, other, false);
    List<Run> runs = sectors.size() <= MOST_RUNS ? sectors : differences(own, other, true);
    return runs.size() > MOST_RUNS
        ? Stream.empty()
        : Sets.powerSet(new LinkedHashSet<>(runs)).stream().map(taken -> splice(own, other, taken));
  }

  private static List<Run> differences(byte[] own, byte[] other, boolean joinsNeighbours) {
    List<Run> runs = new ArrayList<>();
    for (int from = 0; from < own.length; from += SectorChecksums.PIECE_BYTES) {
      int to = Math.min(own.length, from + SectorChecksums.PIECE_BYTES);
      if (!Arrays.equals(own, from, to, other, from, to)) {
        boolean continues = joinsNeighbours && !runs.isEmpty() && runs.getLast().to == from;
        runs.add(new Run(continues ? runs.removeLast().from : from, to));
      }
    }
    return runs;
  }

  private static byte[] splice(byte[] own, byte[] other, Set<Run> taken) {
    byte[] spliced = own.clone();
    taken.forEach(run -> System.arraycopy(other, run.from, spliced, run.from, run.to - run.from));
    return spliced;
  }
}
