package org.geoquilt.bench.atlas;

/**
 * A row of {@code sightings}, with its ordinates rounded as they are loaded.
 *
 * @param day when it was seen, in days since {@link Atlas#EPOCH}
 */
public record Sighting(long id, int species, int day, int individuals, double x, double y) {
  public Sighting {
    x = AtlasShape.round(x);
    y = AtlasShape.round(y);
  }

  public Sighting withIndividuals(int count) {
    return new Sighting(id, species, day, count, x, y);
  }

  public AtlasRow row() {
    return new AtlasRow(
        id,
        species + "," + Atlas.EPOCH.plusDays(day) + "," + individuals,
        new AtlasShape.Point(x, y));
  }
}
