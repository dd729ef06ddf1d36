package org.geoquilt.client.read;

import com.google.common.base.Splitter;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Finds an encoding by the name that Java, PostgreSQL or a Shapefile's .cpg file gives it. */
public final class TextEncodings {
  /** PostgreSQL's names and Windows' numbers that Java lacks, without their punctuation. */
  private static final Map<String, String> ALIASES =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(
              "UTF8=UTF-8 UTF8SIG=UTF-8 UNICODE=UTF-8 65001=UTF-8 20127=US-ASCII UHC=windows-949 EUCCN=GB2312 54936=GB18030"
                  + " KOI8R=KOI8-R 20866=KOI8-R KOI8U=KOI8-U 21866=KOI8-U 20932=EUC-JP 51932=EUC-JP 51949=EUC-KR"
                  + " SHIFTJIS2004=x-SJIS_0213 10000=x-MacRoman MACINTOSH=x-MacRoman 10007=x-MacCyrillic"
                  + " LATIN7=ISO-8859-13 28603=ISO-8859-13 28605=ISO-8859-15"
                  + " LATIN6=ISO-8859-10 LATIN8=ISO-8859-14 SHIFTJIS=Shift_JIS");

  private TextEncodings() {}

  public static Charset named(String name) {
    String bare =
        name.strip()
            .toUpperCase(Locale.ROOT)
            .replaceFirst("^(WINDOWS|WIN|ANSI|OEM|CP)[-_ ]?(?=\\d+$)", "");
    String known =
        ALIASES
            .getOrDefault(bare.replaceAll("[-_ ]", ""), bare)
            .replaceFirst("^LATIN[-_ ]", "LATIN")
            .replaceFirst("^((ISO[-_ ]?)?8859[-_ ]?|2859)", "ISO-8859-")
            .replaceFirst("^(125\\d|874|932|936|949|950)$", "windows-$1")
            .replaceFirst("^\\d+$", "CP$0");
    try {
      Charset found =
          Stream.of(LatinCharset.NORDIC, LatinCharset.CELTIC)
              .filter(own -> own.name().equals(known))
              .findAny()
              .orElseGet(() -> Charset.forName(known));
      return found.name().equals("Shift_JIS") ? ExtendedShiftJis.INSTANCE : found;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("the encoding \"" + name + "\" is not known", e);
    }
  }
}
