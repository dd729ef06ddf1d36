package org.geoquilt.data.type;

import java.time.ZoneId;
import java.time.ZoneOffset;

/** The settings that decide what the text of a date or a timestamp means. */
public record TimeSettings(ZoneId zone, DateOrder dateOrder) {
  /** A session starts with these, and the literals of stored definitions are read with them. */
  public static final TimeSettings DEFAULT = new TimeSettings(ZoneOffset.UTC, DateOrder.MDY);

  public boolean isDefault() {
    return equals(DEFAULT);
  }
}
