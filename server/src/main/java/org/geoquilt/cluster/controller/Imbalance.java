package org.geoquilt.cluster.controller;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.tiling.Layout;
import org.geoquilt.tiling.sampling.Sample;

/**
 * Hysteresis: whether measured work has been uneven for long enough that the layout should follow
 * it. The smaller the excess, and the dearer the cure, the longer it must last. Meanwhile stand-ins
 * take it. One thread only.
 */
final class Imbalance {
  /** The busiest worker's work over the mean, and over how many windows it must be so. */
  private static final double GROSS = 1.25;

  private static final int GROSS_WINDOWS = 2;
  private static final double SLIGHT = 1.08;
  private static final int SLIGHT_WINDOWS = 4;

  /** Copying rows splits segments and costs join indexes. */
  private static final int WINDOWS_TO_COPY = 6;

  /** An excess that following did not change by this much is left alone for so many windows. */
  private static final double NO_CHANGE = 0.06;

  private static final int FUTILE_WINDOWS = 20;

  /** The work of the last few windows, and the busiest worker's part of it over the mean. */
  record Finding(Sample work, double busiest, boolean isWorthCopying) {}

  private final List<Sample> windows = new ArrayList<>();
  private int grossInARow;
  private double lastFollowed = 1;
  private int sinceFollowed;

  /** Takes the next window of work. */
  Optional<Finding> judge(Layout layout, Sample window) {
    sinceFollowed++;
    windows.add(window);
    if (windows.size() > SLIGHT_WINDOWS) {
      windows.removeFirst();
    }
    grossInARow = busiest(layout, window) > GROSS ? grossInARow + 1 : 0;
    boolean gross = grossInARow >= GROSS_WINDOWS;
    Sample work =
        Sample.merge(
            windows.subList(gross ? Math.max(0, windows.size() - grossInARow) : 0, windows.size()));
    double busiest = busiest(layout, work);
    boolean isNoise =
        sinceFollowed <= FUTILE_WINDOWS && Math.abs(busiest / lastFollowed - 1) < NO_CHANGE;
    return busiest > SLIGHT && !isNoise && (gross || windows.size() == SLIGHT_WINDOWS)
        ? Optional.of(new Finding(work, busiest, grossInARow >= WINDOWS_TO_COPY))
        : Optional.empty();
  }

  /** Starts afresh. */
  void followed(Finding finding) {
    lastFollowed = finding.busiest;
    sinceFollowed = 0;
    windows.clear();
    grossInARow = 0;
  }

  private static double busiest(Layout layout, Sample work) {
    return layout.busiest(work.weigh(layout.cells()));
  }
}
