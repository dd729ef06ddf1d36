package org.geoquilt.metadata.version;

import java.util.List;
import java.util.Map;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.metadata.member.Member;

/**
 * What the next version should be.
 *
 * @param next its tables and layout; the catalog gives it the next number, unless it has a greater
 *     one
 * @param reliedOn the members on whose disks the decision counts. If one has restarted since it was
 *     read, the change is decided again.
 * @param restores whether its new definitions come from a backup
 * @param alteredDrops the last states, by oid, of the objects that it drops after a change of their
 *     rights or text
 */
public record CatalogChange(
    Snapshot next, List<Member> reliedOn, boolean restores, Map<Long, CatalogObject> alteredDrops) {
  public CatalogChange {
    reliedOn = List.copyOf(reliedOn);
  }

  public CatalogChange(Snapshot next, List<Member> reliedOn, boolean restores) {
    this(next, reliedOn, restores, Map.of());
  }

  public CatalogChange(Snapshot next, List<Member> reliedOn) {
    this(next, reliedOn, false);
  }

  public CatalogChange(Snapshot next) {
    this(next, List.of());
  }
}
