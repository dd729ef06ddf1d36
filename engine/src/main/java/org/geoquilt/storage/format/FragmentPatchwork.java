package org.geoquilt.storage.format;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.geoquilt.storage.format.FragmentCodec.HEADER_BYTES;

import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.KeyRanges;

/**
 * Puts a giant's fragments together from the sound sectors of several files. Each file has just the
 * fragments that meet its coverage, in key order. So where one has lost a fragment's header, those
 * that have got past these keys say which fragment comes next, and it can be read on.
 */
public final class FragmentPatchwork {
  /** What one file has of the giant. */
  public record Copy(KeyRanges coverage, SoundBytes bytes) {}

  private record Piece(Cell cell, SoundBytes bytes) {}

  private final NavigableMap<Long, Piece> pieces = new TreeMap<>();

  /** Every fragment that meets these keys is among the pieces. */
  private KeyRanges listed = KeyRanges.NONE;

  private FragmentPatchwork() {}

  /** All the fragments that meet the keys, or nothing if any byte of them has no sound copy. */
  public static Optional<MemorySegment> of(List<Copy> copies, KeyRanges keys) {
    // Files of one coverage have the same bytes, so they can even share a header between them.
    for (Copy copy : copies) {
      copies.stream()
          .filter(other -> other.coverage.equals(copy.coverage))
          .forEach(other -> copy.bytes.fillFrom(other.bytes));
    }
    FragmentPatchwork patchwork = new FragmentPatchwork();
    for (KeyRanges before = null; !patchwork.listed.equals(before); ) {
      before = patchwork.listed;
      copies.forEach(patchwork::read);
    }
    return patchwork.listed.contains(keys) ? patchwork.joined(keys) : Optional.empty();
  }

  private void read(Copy copy) {
    long key = 0;
    int at = 0;
    while (at < copy.bytes.length()) {
      Piece piece = pieceAt(copy, at, key).orElse(null);
      if (piece == null
          || piece.bytes.length() > copy.bytes.length() - at
          || !piece.bytes.fillFrom(copy.bytes.slice(at, at + piece.bytes.length()))) {
        break;
      }
      at += piece.bytes.length();
      key = piece.cell.endKey();
    }
    listed =
        listed.union(at == copy.bytes.length() ? copy.coverage : between(copy.coverage, 0, key));
  }

  /** The fragment that begins at this byte of a copy, in which those before end at this key. */
  private Optional<Piece> pieceAt(Copy copy, int at, long key) {
    Optional<MemorySegment> header = copy.bytes.slice(at, at + HEADER_BYTES).whole();
    if (header.isEmpty()) {
      return pieces.tailMap(key).values().stream()
          .filter(piece -> copy.coverage.intersects(piece.cell))
          .findFirst()
          .filter(piece -> listed.contains(between(copy.coverage, key, piece.cell.firstKey())));
    }
    Cell cell = FragmentCodec.cellAt(header.get(), 0);
    int end = Math.toIntExact(at + FragmentCodec.sizeAt(header.get(), 0));
    return Optional.of(
        pieces.computeIfAbsent(cell.firstKey(), _ -> new Piece(cell, copy.bytes.slice(at, end))));
  }

  private static KeyRanges between(KeyRanges keys, long first, long end) {
    return first < end ? keys.intersection(KeyRanges.of(first, end)) : KeyRanges.NONE;
  }

  private Optional<MemorySegment> joined(KeyRanges keys) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (Piece piece : pieces.values()) {
      if (keys.intersects(piece.cell)) {
        Optional<MemorySegment> whole = piece.bytes.whole();
        if (whole.isEmpty()) {
          return Optional.empty();
        }
        all.writeBytes(whole.get().toArray(JAVA_BYTE));
      }
    }
    return Optional.of(MemorySegment.ofArray(all.toByteArray()));
  }
}
