package org.geoquilt.bench.atlas;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** The analysts' ten queries, each with its share of the mix in per cent. */
public enum AtlasQuery {
  VIEWPORT(30),
  BURNED_RESERVES(20),
  SPECIES_RECORDS(10),
  RECOLONISATION(10),
  UNPROTECTED(5),
  NEAR_FIRES(5),
  EXPOSED_PARCELS(5),
  REBURNS(5),
  WATERSIDE(5),
  LAND_USE(5);

  private final int share;
  private final String template;

  AtlasQuery(int share) {
    this.share = share;
    this.template = AtlasResources.read("queries/" + label() + ".sql").orElseThrow();
  }

  /** One query, by the shares of the mix. */
  public static AtlasQuery draw(RandomGenerator random) {
    int ticket = random.nextInt(100);
    for (AtlasQuery query : values()) {
      ticket -= query.share;
      if (ticket < 0) {
        return query;
      }
    }
    throw new IllegalStateException("the shares do not add up to 100");
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String sql(QueryParameters parameters) {
    return template
        .replace(":day", Integer.toString(parameters.day()))
        .replace(":species", Integer.toString(parameters.species()))
        .replace(":x", Integer.toString(parameters.x()))
        .replace(":y", Integer.toString(parameters.y()));
  }

  /**
   * PostGIS's answer for {@link QueryParameters#CHECKED} and seed 1, before any late load, as
   * {@code psql -At} prints it. It is known for scales 0.00025 and 0.0025.
   */
  public Optional<String> expected(double scale) {
    String folder = BigDecimal.valueOf(scale).stripTrailingZeros().toPlainString();
    return AtlasResources.read("expected/" + folder + "/" + label() + ".txt");
  }
}
