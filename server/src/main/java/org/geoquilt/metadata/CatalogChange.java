package org.geoquilt.metadata;

import java.util.List;
import org.geoquilt.catalog.Snapshot;

/**
 * What the next version should be.
 *
 * @param next its tables and layout; the catalog gives it its number
 * @param reliedOn the members on whose disks the decision counts. If one has restarted since it was
 *     read, the change is decided again.
 * @param restores whether its new definitions come from a backup
 */
public record CatalogChange(Snapshot next, List<Member> reliedOn, boolean restores) {
  public CatalogChange {
    reliedOn = List.copyOf(reliedOn);
  }

  public CatalogChange(Snapshot next, List<Member> reliedOn) {
    this(next, reliedOn, false);
  }

  public CatalogChange(Snapshot next) {
    this(next, List.of());
  }
}
