package org.geoquilt.storage;

import java.util.List;
import java.util.function.Function;
import org.geoquilt.geometry.KeyRanges;

/** What a store needs to know of a part in the catalog, to say where it holds it. */
public record PartRef(long id, long nonce, boolean tombstones, KeyRanges footprint) {
  /** One that no catalog lists, and that needs no {@linkplain PartIdentity nonce}. */
  public PartRef(long id, boolean tombstones, KeyRanges footprint) {
    this(id, 0, tombstones, footprint);
  }

  /**
   * Missing is never empty: a disk holds some parts at a key only if, for each of them, the key is
   * outside its footprint or inside the disk's coverage of it.
   */
  public static KeyRanges held(List<PartRef> parts, Function<PartRef, KeyRanges> coverage) {
    KeyRanges held = KeyRanges.ALL;
    for (PartRef part : parts) {
      held = held.minus(part.footprint.minus(coverage.apply(part)));
    }
    return held;
  }
}
