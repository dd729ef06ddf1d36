package org.geoquilt.bench.questions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.primitives.Doubles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Fixed questions, with PostGIS's answers for scale 0.00025 and seed 1. */
public enum QuestionSet {
  /** The Fieldwork benchmark. */
  FIELDWORK,
  /** Their relatives, so that a mechanism which serves only Fieldwork's spelling shows. */
  SURVEY;

  /** A buffer's vertices may differ from PostGIS's, so points near its rim may change sides. */
  private static final double BUFFER_TOLERANCE = 1e-3;

  private static final double FRACTION_TOLERANCE = 1e-5;

  public List<Question> questions() {
    return sections(".sql").entrySet().stream()
        .map(section -> new Question(section.getKey(), section.getValue()))
        .toList();
  }

  /** Whether these rows, as {@code psql -At} prints them, are PostGIS's. */
  public boolean isRight(Question question, String answer) {
    List<String> ours = fields(answer);
    List<String> theirs = fields(sections("-answers.txt").get(question.name()));
    boolean buffers = question.script().contains("ST_Buffer");
    return ours.size() == theirs.size()
        && IntStream.range(0, ours.size())
            .allMatch(field -> agree(ours.get(field), theirs.get(field), buffers));
  }

  private static List<String> fields(String rows) {
    return Splitter.on('|').splitToList(rows.strip().replace("\n", "|\n|"));
  }

  private static boolean agree(String ours, String theirs, boolean buffers) {
    Double a = Doubles.tryParse(ours);
    Double b = Doubles.tryParse(theirs);
    if (a == null || b == null || !(buffers || ours.contains(".") || theirs.contains("."))) {
      return ours.equals(theirs);
    }
    return Math.abs(a - b) <= Math.abs(b) * (buffers ? BUFFER_TOLERANCE : FRACTION_TOLERANCE);
  }

  /** The text under each {@code -- name:} line of a resource. */
  private Map<String, String> sections(String suffix) {
    String text;
    try {
      String file = name().toLowerCase(Locale.ROOT) + suffix;
      text = Resources.toString(Resources.getResource(QuestionSet.class, file), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<String, String> sections = new LinkedHashMap<>();
    for (String section : Splitter.on("-- name: ").omitEmptyStrings().split(text)) {
      int endOfName = section.indexOf('\n');
      sections.put(section.substring(0, endOfName), section.substring(endOfName + 1));
    }
    return sections;
  }
}
