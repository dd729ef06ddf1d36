package org.geoquilt.differential;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.ArrayList;
import java.util.List;

/** What the trials of one run have found. Thread-safe. */
final class TrialResults {
  private static final int MOST_SHOWN = 300;

  private final List<String> failures = new ArrayList<>();
  private long queries;
  private long empty;
  private long rows;

  synchronized void asked(GeneratedQuery query) {
    queries++;
    rows += query.rows().size();
    empty += query.rows().isEmpty() ? 1 : 0;
  }

  void compare(String who, GeneratedQuery query, List<String> answer) {
    Multiset<String> expected = HashMultiset.create(query.rows());
    Multiset<String> actual = HashMultiset.create(answer);
    if (!actual.equals(expected)) {
      fail(
          who,
          query,
          "missing %s, surplus %s".formatted(beyond(expected, actual), beyond(actual, expected)));
    }
  }

  private static String beyond(Multiset<String> all, Multiset<String> others) {
    String text = Multisets.difference(all, others).toString();
    return text.length() > MOST_SHOWN ? text.substring(0, MOST_SHOWN) + "..." : text;
  }

  synchronized void fail(String who, GeneratedQuery query, String what) {
    failures.add("%s, after %d queries: %s%n  %s".formatted(who, queries, what, query.sql()));
    System.out.println(failures.getLast());
  }

  synchronized List<String> failures() {
    return List.copyOf(failures);
  }

  @Override
  public synchronized String toString() {
    return "%d queries (%d with no rows), %d rows, %d failures"
        .formatted(queries, empty, rows, failures.size());
  }
}
