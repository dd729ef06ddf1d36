package org.geoquilt.expression;

/** A text that lets its query stop while a pattern reads it, which costs their lengths' product. */
record WatchedText(String text) implements CharSequence {
  private static final int STRIDE = 1024;

  static CharSequence of(String text) {
    return text.length() < STRIDE ? text : new WatchedText(text);
  }

  @Override
  public char charAt(int index) {
    if (index % STRIDE == 0) {
      Checkpoint.pass();
    }
    return text.charAt(index);
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public CharSequence subSequence(int start, int end) {
    return text.subSequence(start, end);
  }

  @Override
  public String toString() {
    return text;
  }
}
