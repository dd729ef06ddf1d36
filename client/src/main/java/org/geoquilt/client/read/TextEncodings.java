package org.geoquilt.client.read;

import java.nio.charset.Charset;
import java.util.Locale;

/** Finds an encoding by the name that Java, PostgreSQL or a Shapefile's .cpg file gives it. */
public final class TextEncodings {
  private TextEncodings() {}

  public static Charset named(String name) {
    String known =
        name.toUpperCase(Locale.ROOT)
            .replaceFirst("^(WIN|ANSI |OEM )(?=\\d)", "")
            .replaceFirst("^(ISO[ _]?)?8859[-_]?", "ISO-8859-")
            .replaceFirst("^(65001|UNICODE)$", "UTF-8")
            .replaceFirst("^(?:CP[-_ ]?)?(125\\d|874|932|936|949|950)$", "windows-$1");
    try {
      return Charset.forName(known);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("the encoding \"" + name + "\" is not known", e);
    }
  }
}
