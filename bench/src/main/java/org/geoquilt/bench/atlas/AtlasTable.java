package org.geoquilt.bench.atlas;

import java.util.Locale;

/** The four tables, smallest first. */
public enum AtlasTable {
  RESERVES("id,name,category,geom"),
  BURNS("id,burned_on,severity,geom"),
  PARCELS("id,land_use,assessed,geom"),
  SIGHTINGS("id,species,seen_on,individuals,geom");

  private final String header;

  AtlasTable(String header) {
    this.header = header;
  }

  public String sqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** The names of the columns, as the first line of a CSV file. */
  public String header() {
    return header;
  }
}
