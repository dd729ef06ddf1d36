package org.geoquilt.crs;

/**
 * One of the published ways from one datum to another.
 *
 * @param accuracy in metres; negative if it is not known
 * @param offshore whether it is meant for the sea, though its area's box covers land too
 */
record DatumShift(
    AreaOfUse area, double accuracy, boolean offshore, String pipeline, boolean needsGrid) {
  DatumShift(AreaOfUse area, double accuracy, boolean offshore, String pipeline) {
    this(area, accuracy, offshore, pipeline, pipeline.contains("grids="));
  }

  /** PROJ's last resort, the "ballpark" shift, takes both datums for the same. */
  static DatumShift none(AreaOfUse area) {
    return new DatumShift(area, -1, false, "none");
  }

  boolean isNone() {
    return pipeline.equals("none");
  }
}
