package org.geoquilt.metadata;

import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.zookeeper.StoreImage;

/** A write that changes nothing, by which a copy of the catalog shows that it has come so far. */
public record WriteMark(int revision) {
  static WriteMark make(CatalogEntries entries) {
    CatalogEntries.retryUntil(entries::catchUp);
    return new WriteMark(entries.store().read(CatalogEntries.PINS).orElseThrow().revision());
  }

  /** Whether the copy has applied it. Revisions wrap around. */
  public boolean isIn(StoreImage copy) {
    return copy.revision(CatalogEntries.PINS).filter(own -> own - revision >= 0).isPresent();
  }
}
