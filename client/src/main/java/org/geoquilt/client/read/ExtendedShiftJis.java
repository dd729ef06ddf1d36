package org.geoquilt.client.read;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/**
 * Shift JIS with the letters that Windows adds, but with the standard's reading of its own signs.
 */
final class ExtendedShiftJis extends ReadOnlyCharset {
  static final Charset INSTANCE = new ExtendedShiftJis();

  /** The dash, wave, double bar, minus, cent, pound and negation, in both readings. */
  private static final String OF_WINDOWS = "\u2015\uff5e\u2225\uff0d\uffe0\uffe1\uffe2";

  private static final String OF_STANDARD = "\u2014\u301c\u2016\u2212\u00a2\u00a3\u00ac";

  private ExtendedShiftJis() {
    super("x-extended-Shift_JIS");
  }

  @Override
  public CharsetDecoder newDecoder() {
    CharsetDecoder windows = Charset.forName("windows-31j").newDecoder();
    return new CharsetDecoder(this, windows.averageCharsPerByte(), windows.maxCharsPerByte()) {
      @Override
      protected CoderResult decodeLoop(ByteBuffer in, CharBuffer out) {
        int start = out.position();
        CoderResult result = windows.decode(in, out, false);
        for (int at = start; at < out.position(); at++) {
          int sign = OF_WINDOWS.indexOf(out.get(at));
          if (sign >= 0) {
            out.put(at, OF_STANDARD.charAt(sign));
          }
        }
        return result;
      }
    };
  }
}
