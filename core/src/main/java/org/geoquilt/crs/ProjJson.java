package org.geoquilt.crs;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import java.util.OptionalInt;

/** Finds the code of a system that is written as PROJJSON. */
public final class ProjJson {
  private static final String WGS_84_DATUM = "World Geodetic System 1984( ensemble)?";

  private ProjJson() {}

  static OptionalInt identify(String text) {
    try {
      return SystemCodes.sridOf(codeOf(new ObjectMapper().readTree(text)));
    } catch (JsonProcessingException _) {
      return OptionalInt.empty();
    }
  }

  /**
   * Returns a code such as EPSG:3857, or else an empty text. An editor may change a number or a
   * unit and keep the code, which then counts as missing.
   */
  public static String codeOf(JsonNode system) {
    JsonNode id = system.has("ids") ? system.at("/ids/0") : system.path("id");
    JsonNode horizontal = system.has("components") ? system.at("/components/0") : system;
    if (id.isObject()) {
      return contradicts(horizontal, CrsIdentifier.horizontalPartOf(id.path("code").asInt()))
          ? ""
          : id.path("authority").asText() + ":" + id.path("code").asText();
    }
    if (system.has("components")) {
      return codeOf(horizontal);
    }
    boolean isLonLat =
        datum(system).path("name").asText().matches(WGS_84_DATUM)
            && !datum(system).has("prime_meridian")
            && axisUnit(system).asText().equals("degree");
    return isLonLat ? "OGC:CRS84" : "";
  }

  private static boolean contradicts(JsonNode system, int srid) {
    double unit = size(axisUnit(system));
    // The listed lengths are in the unit of the axes. Angles are compared only if they are degrees.
    double[] parameters =
        Streams.stream(system.at("/conversion/parameters"))
            .filter(each -> each.path("unit").isTextual() || isLength(each.path("unit")))
            .mapToDouble(
                each ->
                    each.path("value").asDouble()
                        * (isLength(each.path("unit")) ? size(each.path("unit")) / unit : 1))
            .toArray();
    JsonNode ellipsoid =
        datum(system.has("base_crs") ? system.path("base_crs") : system).path("ellipsoid");
    return CrsIdentifier.lacksAnyOf(srid, parameters)
        || CrsIdentifier.hasOtherMeasures(
            srid, unit, ellipsoid.path("semi_major_axis").asDouble(Double.NaN));
  }

  private static JsonNode datum(JsonNode system) {
    return system.path(system.has("datum") ? "datum" : "datum_ensemble");
  }

  private static JsonNode axisUnit(JsonNode system) {
    return system.at("/coordinate_system/axis/0/unit");
  }

  private static boolean isLength(JsonNode unit) {
    return unit.asText().equals("metre") || unit.path("type").asText().equals("LinearUnit");
  }

  /** Returns a unit in metres or radians, or NaN if the file gives none. */
  private static double size(JsonNode unit) {
    return switch (unit.asText()) {
      case "metre" -> 1;
      case "degree" -> Math.toRadians(1);
      default -> unit.path("conversion_factor").asDouble(Double.NaN);
    };
  }
}
