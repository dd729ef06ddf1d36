package org.geoquilt.crs;

import com.google.common.base.Splitter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One of the published ways from one datum to another.
 *
 * @param accuracy in metres; negative if it is not known
 * @param offshore whether it is meant for the sea, though its area's box covers land too
 */
record DatumShift(
    AreaOfUse area, double accuracy, boolean offshore, String pipeline, boolean needsGrid) {
  private static final Pattern ONE_HELMERT =
      Pattern.compile(
          "(?:inv proj=longlat (?:\\S+=\\S+ )+step )?"
              + "proj=push v_3 step proj=cart (?:\\S+=\\S+ )+step proj=helmert ((?:\\S+=\\S+ )+)"
              + "step inv proj=cart ellps=WGS84 step proj=pop v_3");
  private static final List<String> PARAMETERS = List.of("x", "y", "z", "rx", "ry", "rz", "s");

  DatumShift(AreaOfUse area, double accuracy, boolean offshore, String pipeline) {
    this(area, accuracy, offshore, pipeline, pipeline.contains("grids="));
  }

  /** PROJ's last resort, the "ballpark" shift, takes both datums for the same. */
  static DatumShift none(AreaOfUse area) {
    return new DatumShift(area, -1, false, "none");
  }

  /** The value of a PROJ string's {@code towgs84}, if one can express this shift to WGS 84. */
  Optional<String> toWgs84() {
    Matcher helmert = ONE_HELMERT.matcher(pipeline);
    if (!helmert.matches()) {
      return Optional.empty();
    }
    Map<String, String> given =
        Splitter.on(' ').omitEmptyStrings().withKeyValueSeparator('=').split(helmert.group(1));
    boolean turnsFrame = "coordinate_frame".equals(given.get("convention"));
    return Optional.of(
        PARAMETERS.stream()
            .map(
                name -> {
                  BigDecimal value = new BigDecimal(given.getOrDefault(name, "0"));
                  return (turnsFrame && name.startsWith("r") ? value.negate() : value)
                      .toPlainString();
                })
            .collect(Collectors.joining(",")));
  }

  boolean isNone() {
    return pipeline.equals("none");
  }
}
