package org.geoquilt.session.ddl;

import java.util.Set;

/** Names that no stored table has, and that would belong to something else in PostgreSQL. */
final class TakenNames {
  /** A stored table of such a name would hide the list from every session. */
  static final Set<String> OF_POSTGIS =
      Set.of("spatial_ref_sys", "geometry_columns", "geography_columns");

  private TakenNames() {}
}
