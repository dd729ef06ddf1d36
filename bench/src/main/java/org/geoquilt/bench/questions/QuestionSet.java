package org.geoquilt.bench.questions;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Fixed questions, with PostGIS's answers for scale 0.00025 and seed 1. */
public enum QuestionSet {
  /** The Fieldwork benchmark. */
  FIELDWORK,
  /** Their relatives, so that a mechanism which serves only Fieldwork's spelling shows. */
  SURVEY;

  public List<Question> questions() {
    return sections(".sql").entrySet().stream()
        .map(section -> new Question(section.getKey(), section.getValue()))
        .toList();
  }

  /** As {@code psql -At} prints it. */
  public String answerOnFile(Question question) {
    return sections("-answers.txt").get(question.name());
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
