package org.geoquilt.bench.isolation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** One user's load: so many connections that all send the same statements. */
record Abuse(String name, int connections, Manner manner, List<String> statements) {
  /** What a connection does until the load is over. */
  enum Manner {
    /** It sends the statements again as soon as they have ended or failed. */
    REPEATING,
    /** It sends them once, and then nothing. */
    HOLDING,
    /** It reads one row of a COPY, and no more. */
    STALLING
  }

  /** Those in {@code abuse.sql}, each under a line {@code -- name: connections manner}. */
  static List<Abuse> all() throws IOException {
    String file = Resources.toString(Resources.getResource(Abuse.class, "abuse.sql"), UTF_8);
    List<Abuse> all = new ArrayList<>();
    for (String entry : Splitter.on("-- ").omitEmptyStrings().split(file)) {
      List<String> headAndText = Splitter.on('\n').limit(2).splitToList(entry);
      List<String> head = Splitter.onPattern(":? ").splitToList(headAndText.getFirst());
      all.add(
          new Abuse(
              head.get(0),
              Integer.parseInt(head.get(1)),
              Manner.valueOf(head.get(2).toUpperCase(Locale.ROOT)),
              Splitter.on(";\n").splitToList(headAndText.getLast())));
    }
    return all;
  }
}
