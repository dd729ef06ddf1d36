package org.geoquilt.operator.write;

/**
 * A logarithmic sketch of the values that a client gave a serial column. The load's own numbers
 * must avoid them; and since they may never be stored, far ones must not move the counter yet.
 *
 * @param greatest at least 0
 * @param octaves has the highest bit of each positive value
 */
public record GivenSerials(long greatest, long octaves) {
  public static final GivenSerials NONE = new GivenSerials(0, 0);

  public static GivenSerials of(long[] values) {
    long greatest = 0;
    long octaves = 0;
    for (long value : values) {
      greatest = Math.max(greatest, value);
      octaves |= Long.highestOneBit(Math.max(0, value));
    }
    return new GivenSerials(greatest, octaves);
  }

  public GivenSerials merge(GivenSerials other) {
    return new GivenSerials(Math.max(greatest, other.greatest), octaves | other.octaves);
  }

  /** A number, from {@code last} on, that is followed by so many which were not given. */
  public long beforeGap(long last, long length) {
    for (long left = octaves; left != 0; left &= left - 1) {
      long least = Long.lowestOneBit(left);
      if (least - last <= length) {
        last = Math.max(last, Math.min(greatest, least | (least - 1)));
      }
    }
    return last;
  }
}
