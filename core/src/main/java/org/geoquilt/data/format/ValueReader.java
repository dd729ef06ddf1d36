package org.geoquilt.data.format;

import org.geoquilt.data.type.Type;

/** Makes a value of the bytes from {@code from} up to, and without, {@code to}. */
interface ValueReader {
  Object read(Type type, byte[] bytes, int from, int to);
}
