package org.geoquilt.bench.peak;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.peak.Findings.Fault;
import org.geoquilt.bench.peak.QueryRequests.Sample;
import org.geoquilt.bench.peak.WriteLog.Attempt;
import org.geoquilt.bench.reference.ReferenceAnswers;
import org.geoquilt.bench.reference.ReferenceAnswers.Answer;

/** Judges the record of a run: first the writes in every observation, then the sampled answers. */
record PeakJudge(Atlas atlas, Map<Write, Attempt> attempts, Findings findings) {
  private static final int MOST_ROWS_PRINTED = 3;

  /** Adds what is wrong to the findings, and returns the figures of what was checked. */
  String judge(Census before, List<Observation> probes, List<Sample> samples, Census after) {
    WriteChecker checker = new WriteChecker(new WriteRecognizer(atlas), attempts, findings);
    Set<Write> atStart = checker.check(before.observation(), Fault.LOST);

    List<Observation> during = new ArrayList<>(probes);
    samples.forEach(sample -> during.add(sample.overlapping()));
    during.sort(Comparator.comparingDouble(Observation::ended));
    IdentityHashMap<Observation, Set<Write>> found = new IdentityHashMap<>();
    during.forEach(seen -> found.put(seen, checker.check(seen, Fault.UNSEEN)));

    Set<Write> atEnd = checker.check(after.observation(), Fault.LOST);
    if (after.lateLoads() < before.lateLoads()) {
      findings.add(Fault.LOST, new Write.LateLoad(after.lateLoads()), "an earlier run made it");
    }

    List<Answer> answers = new ArrayList<>();
    for (Sample sample : samples) {
      Set<Write> writes = acknowledgedBefore(sample.overlapping().begun());
      writes.addAll(found.get(sample.overlapping()));
      AppliedWrites snapshot = new AppliedWrites(atlas, before.lateLoads(), writes);
      answers.add(new Answer(sample.query(), sample.parameters(), snapshot, sample.answer()));
    }
    checkAnswers(answers, new AppliedWrites(atlas, before.lateLoads(), attempts.keySet()));

    return "answers_checked=%d writes_checked=%d probes=%d unresolved=%d rows_before=%s rows_after=%s"
        .formatted(
            answers.size(),
            attempts.values().stream().filter(attempt -> attempt.sentAt() >= 0).count(),
            probes.size(),
            attempts.values().stream().filter(each -> each.endedAt() == WriteLog.NEVER).count(),
            new AppliedWrites(atlas, before.lateLoads(), atStart).fingerprint(),
            new AppliedWrites(atlas, before.lateLoads(), atEnd).fingerprint());
  }

  private Set<Write> acknowledgedBefore(double time) {
    return attempts.keySet().stream()
        .filter(write -> attempts.get(write).acknowledgedAt() < time)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void checkAnswers(List<Answer> answers, AppliedWrites everything) {
    List<String> right =
        ReferenceAnswers.compute(atlas, everything.sightings(), everything.burnIds(), answers);
    for (int i = 0; i < answers.size(); i++) {
      Answer answer = answers.get(i);
      if (!answer.text().equals(right.get(i))) {
        findings.add(
            Fault.WRONG,
            "sample %d, %s with %s".formatted(i + 1, answer.query().label(), answer.parameters()),
            "it lacks the rows %s, and has %s"
                .formatted(
                    rowsOnlyIn(right.get(i), answer.text()),
                    rowsOnlyIn(answer.text(), right.get(i))));
      }
    }
  }

  private static List<String> rowsOnlyIn(String text, String other) {
    Set<String> others = other.lines().collect(Collectors.toSet());
    return text.lines().filter(row -> !others.contains(row)).limit(MOST_ROWS_PRINTED).toList();
  }
}
