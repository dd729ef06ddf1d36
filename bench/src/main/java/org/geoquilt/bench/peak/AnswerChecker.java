package org.geoquilt.bench.peak;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.peak.Findings.Fault;
import org.geoquilt.bench.reference.ReferenceAnswers;
import org.geoquilt.bench.reference.ReferenceAnswers.Answer;

/** Compares sampled answers with the reference's, and prints how many of each kind it checked. */
public record AnswerChecker(Atlas atlas, PrintStream out) {
  private static final int MOST_ROWS_PRINTED = 3;

  /** Returns whether the answers that a run of Peak saved in these files are all right. */
  public boolean checkFiles(List<Path> files) throws IOException {
    List<SampledAnswer> samples = new ArrayList<>();
    for (Path file : files) {
      samples.add(SampledAnswer.read(atlas, file));
    }
    Findings findings = new Findings(out);
    check(samples, findings);
    return findings.isEmpty();
  }

  void check(List<SampledAnswer> samples, Findings findings) {
    AppliedWrites everything =
        AppliedWrites.union(atlas, samples.stream().map(SampledAnswer::snapshot).toList());
    List<Answer> answers =
        samples.stream()
            .map(each -> new Answer(each.query(), each.parameters(), each.snapshot(), each.text()))
            .toList();
    List<String> right =
        ReferenceAnswers.compute(atlas, everything.sightings(), everything.burnIds(), answers);
    Multiset<String> kinds = TreeMultiset.create();
    int wrong = 0;
    for (int i = 0; i < answers.size(); i++) {
      Answer answer = answers.get(i);
      kinds.add(answer.query().label());
      if (!answer.text().equals(right.get(i))) {
        wrong++;
        findings.add(
            Fault.WRONG,
            "sample %d, %s with %s".formatted(i + 1, answer.query().label(), answer.parameters()),
            "it lacks the rows %s, and has %s"
                .formatted(
                    rowsOnlyIn(right.get(i), answer.text()),
                    rowsOnlyIn(answer.text(), right.get(i))));
      }
    }
    out.printf("Answers: %d checked, %d wrong, of the kinds %s%n", answers.size(), wrong, kinds);
  }

  private static List<String> rowsOnlyIn(String text, String other) {
    Set<String> others = other.lines().collect(Collectors.toSet());
    return text.lines().filter(row -> !others.contains(row)).limit(MOST_ROWS_PRINTED).toList();
  }
}
