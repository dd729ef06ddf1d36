package org.geoquilt.plan;

/**
 * How many neighbours a {@link NearestJoin} gives each row.
 *
 * @param rows at least 1
 * @param withTies whether it also gives all those that are as far as the last of them
 */
public record NearestCount(long rows, boolean withTies) {
  @Override
  public String toString() {
    return withTies ? rows + " with ties" : Long.toString(rows);
  }
}
