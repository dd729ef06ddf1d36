package org.geoquilt.cluster.controller;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.tiling.Layout;

/**
 * Remembers the answers of {@link LogTrimmer#mayTrim} for one set of reports. Later commits to a
 * table do not change them, so an attempt to commit need not look at every tile again.
 */
final class TrimFindings {
  /** The log names only the changes that would no longer be listed. */
  private record Question(ChangeLog unlisted, int replicas) {}

  private final ReplicaReports reports;
  private final Map<Question, Boolean> answers = new HashMap<>();
  private Layout layout = Layout.UNPLACED;
  private List<Member> reporters = List.of();

  TrimFindings(ReplicaReports reports) {
    this.reports = reports;
  }

  /** Answers for this layout and these workers from now on, and returns those that count. */
  List<Member> judgeBy(Layout current, List<Member> workers) {
    List<Member> counting = reports.reporters(workers);
    if (!current.equals(layout) || !counting.equals(reporters)) {
      answers.clear();
      layout = current;
      reporters = counting;
    }
    return reporters;
  }

  boolean mayTrim(ChangeLog shorter, int replicas) {
    ChangeLog unlisted = shorter.asOf(shorter.base()).within(shorter.baseFootprint());
    return answers.computeIfAbsent(
        new Question(unlisted, replicas),
        _ -> LogTrimmer.mayTrim(layout, shorter, reports.of(reporters), replicas));
  }
}
