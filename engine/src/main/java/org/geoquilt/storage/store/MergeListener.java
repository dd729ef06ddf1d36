package org.geoquilt.storage.store;

import java.util.List;
import org.geoquilt.storage.Segment;

/** Prepares a merged segment of rows before it takes the place of its sources. It must not fail. */
public interface MergeListener {
  void merged(long storage, List<Segment> sources, Segment merged, Runnable pause);
}
