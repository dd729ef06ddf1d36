package org.geoquilt.client.backup;

import com.google.common.collect.Sets;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * What the operator says about the labelled loads that a cluster has and a backup lacks. Each name
 * is a label, or {@code producer:NAME} for all of a producer's loads. A name that ends in {@code *}
 * answers the restore's open questions about all labels that begin so, and the longest one counts.
 *
 * @param stored the loads whose rows live on. Here {@code producer:NAME:N} means those up to N
 * @param lost the loads whose rows are gone
 */
public record LoadVerdicts(Set<String> stored, Set<String> lost) {
  public static final LoadVerdicts NONE = new LoadVerdicts(Set.of(), Set.of());

  public LoadVerdicts {
    stored = Set.copyOf(stored);
    lost = Set.copyOf(lost);
    if (!Sets.intersection(stored, lost).isEmpty()) {
      throw new IllegalArgumentException(
          "a load cannot be both stored and lost: " + Sets.intersection(stored, lost));
    }
  }

  Set<String> names() {
    return new TreeSet<>(Sets.union(stored, lost));
  }

  /** Returns whether the load is lost, if it is named in full. */
  Optional<Boolean> named(String label) {
    return stored.contains(label) || lost.contains(label)
        ? Optional.of(lost.contains(label))
        : Optional.empty();
  }

  /** Returns the longest name with a star that covers the label. */
  Optional<String> patternOf(String label) {
    return IntStream.rangeClosed(0, label.length())
        .mapToObj(cut -> label.substring(0, label.length() - cut) + "*")
        .filter(name -> named(name).isPresent())
        .findFirst();
  }
}
