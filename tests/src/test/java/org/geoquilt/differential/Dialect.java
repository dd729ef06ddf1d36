package org.geoquilt.differential;

/** What the generator may ask of the system that gives the expected answers. */
enum Dialect {
  /** Everything. */
  REFERENCE,

  /**
   * PostGIS 3.3 fails on collections and on a FULL JOIN with no equality. It rounds in its own way
   * where a vertex is one double from an edge, two distances tie or a line crosses itself. It finds
   * some lines on opposite sides of the globe to be no distance apart. It gets none of these.
   */
  POSTGIS
}
