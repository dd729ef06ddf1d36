package org.geoquilt;

/**
 * How many cases a random test tries. The default suite must end within minutes on two cores, so it
 * sets the property {@code brief}. A test that is run by name, or with {@code --all} as in CI, has
 * its full size. See journal/default-suite.md.
 */
public final class TestSize {
  private static final boolean BRIEF = Boolean.getBoolean("brief");

  private TestSize() {}

  public static int briefOrFull(int brief, int full) {
    return BRIEF ? brief : full;
  }
}
