package org.geoquilt.cluster.controller;

import java.util.OptionalLong;
import org.geoquilt.metadata.Catalog;

/**
 * A layout that was placed for rows which many loads are still bringing. Any few of those loads
 * look like an imbalance, so while it stands their weights move no tile, and tables that were
 * created since are not compacted. It lasts as long as the write that made it, and it only saves
 * work.
 */
final class LayoutReservation {
  /** The id of that write's lease. */
  private static final String NOTE = "reservation";

  private LayoutReservation() {}

  static void make(Catalog catalog, long write) {
    catalog.putNote(NOTE, write);
  }

  /** The write of the one that stands, if any does. */
  static OptionalLong active(Catalog catalog) {
    return catalog.note(NOTE).stream()
        .mapToLong(Long::longValue)
        .filter(write -> catalog.openWrites().contains(write))
        .findAny();
  }
}
