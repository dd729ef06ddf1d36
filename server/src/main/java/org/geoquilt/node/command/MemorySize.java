package org.geoquilt.node.command;

import java.util.Locale;

/** An amount of memory, written as {@code 512m} or {@code 4g}. */
public record MemorySize(long mebibytes) {
  static MemorySize parse(String text) {
    String lower = text.toLowerCase(Locale.ROOT);
    if (!lower.matches("[1-9][0-9]{0,8}[mg]")) {
      throw new IllegalArgumentException("write a size as 512m or 4g");
    }
    long count = Long.parseLong(lower.substring(0, lower.length() - 1));
    return new MemorySize(lower.endsWith("g") ? count << 10 : count);
  }

  @Override
  public String toString() {
    return mebibytes + "m";
  }
}
