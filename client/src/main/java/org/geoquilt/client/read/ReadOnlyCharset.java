package org.geoquilt.client.read;

import java.nio.charset.Charset;
import java.nio.charset.CharsetEncoder;

/** A code page that Java lacks, and that files are only read in. */
abstract class ReadOnlyCharset extends Charset {
  ReadOnlyCharset(String name) {
    super(name, null);
  }

  @Override
  public boolean contains(Charset other) {
    return equals(other);
  }

  @Override
  public boolean canEncode() {
    return false;
  }

  @Override
  public CharsetEncoder newEncoder() {
    throw new UnsupportedOperationException(name() + " can only be read");
  }
}
