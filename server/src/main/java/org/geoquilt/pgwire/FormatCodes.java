package org.geoquilt.pgwire;

import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Which of some values travel in binary. No code means none, and one code speaks for all. */
record FormatCodes(boolean[] codes) {
  static final FormatCodes TEXT = new FormatCodes(new boolean[0]);
  static final FormatCodes BINARY = new FormatCodes(new boolean[] {true});

  static FormatCodes read(FrontendMessage message) {
    boolean[] codes = new boolean[message.unsignedShort()];
    for (int i = 0; i < codes.length; i++) {
      int code = message.unsignedShort();
      if (code > 1) {
        throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code " + code);
      }
      codes[i] = code == 1;
    }
    return new FormatCodes(codes);
  }

  FormatCodes requireFor(int values) {
    if (codes.length > 1 && codes.length != values) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message has " + codes.length + " formats for " + values + " values");
    }
    return this;
  }

  boolean isBinary(int index) {
    return codes.length > 0 && codes[codes.length == 1 ? 0 : index];
  }
}
