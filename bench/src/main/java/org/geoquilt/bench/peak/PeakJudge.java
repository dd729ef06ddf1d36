package org.geoquilt.bench.peak;

import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.peak.Findings.Fault;
import org.geoquilt.bench.peak.QueryRequests.Sample;
import org.geoquilt.bench.peak.WriteLog.Attempt;

/** Judges the record of a run: first the writes in every observation, then the sampled answers. */
record PeakJudge(Atlas atlas, Map<Write, Attempt> attempts, Findings findings, PrintStream out) {
  /**
   * Adds what is wrong to the findings, and returns the figures of what was checked.
   *
   * @param sampleDirectory if there is one, the answers are saved in it instead of being checked
   */
  String judge(
      Census before,
      List<Observation> probes,
      List<Sample> samples,
      Census after,
      Optional<Path> sampleDirectory) {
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

    String writeFigures =
        "writes_checked=%d probes=%d unresolved=%d rows_before=%s rows_after=%s"
            .formatted(
                attempts.values().stream().filter(attempt -> attempt.sentAt() >= 0).count(),
                probes.size(),
                attempts.values().stream().filter(each -> each.endedAt() == WriteLog.NEVER).count(),
                new AppliedWrites(atlas, before.lateLoads(), atStart).fingerprint(),
                new AppliedWrites(atlas, before.lateLoads(), atEnd).fingerprint());
    out.println("Writes: " + writeFigures + " " + findings.summary());

    List<SampledAnswer> answers = new ArrayList<>();
    for (Sample sample : samples) {
      Set<Write> writes = acknowledgedBefore(sample.overlapping().begun());
      writes.addAll(found.get(sample.overlapping()));
      AppliedWrites snapshot = new AppliedWrites(atlas, before.lateLoads(), writes);
      answers.add(
          new SampledAnswer(sample.query(), sample.parameters(), snapshot, sample.answer()));
    }
    if (sampleDirectory.isPresent()) {
      save(answers, sampleDirectory.get());
      return "answers_checked=0 " + writeFigures;
    }
    new AnswerChecker(atlas, out).check(answers, findings);
    return "answers_checked=" + answers.size() + " " + writeFigures;
  }

  private Set<Write> acknowledgedBefore(double time) {
    return attempts.keySet().stream()
        .filter(write -> attempts.get(write).acknowledgedAt() < time)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void save(List<SampledAnswer> answers, Path directory) {
    try {
      for (int i = 0; i < answers.size(); i++) {
        SampledAnswer answer = answers.get(i);
        answer.write(atlas, directory.resolve("%03d-%s".formatted(i + 1, answer.query().label())));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    out.printf("Answers: none checked, %d saved in %s%n", answers.size(), directory);
  }
}
