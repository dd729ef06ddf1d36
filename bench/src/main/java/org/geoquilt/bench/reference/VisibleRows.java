package org.geoquilt.bench.reference;

import org.geoquilt.bench.atlas.Sighting;

/** Which of all generated rows one snapshot holds. Any thread may ask. */
public interface VisibleRows {
  /** The sighting as the snapshot has it, after any correction, or null if it has none. */
  Sighting version(Sighting generated);

  boolean hasBurn(long id);
}
