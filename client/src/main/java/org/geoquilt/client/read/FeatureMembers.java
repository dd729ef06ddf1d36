package org.geoquilt.client.read;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which column takes the {@code id} and the {@code time} that a GeoJSON feature has beside
 * its properties. The choice holds for all the features of a load.
 *
 * @param contradicted the members beside which some feature has a property of the same name with
 *     another value
 * @param taken the names of properties that start with {@link #PREFIX}
 * @param settled the members for which an earlier load has made a column of their own
 */
record FeatureMembers(Set<String> contradicted, Set<String> taken, Set<String> settled) {
  static final List<String> ALL = List.of("id", "time");
  static final String PREFIX = "feature_";
  static final FeatureMembers NONE = new FeatureMembers(Set.of(), Set.of(), Set.of());

  FeatureMembers union(FeatureMembers other) {
    return new FeatureMembers(
        Set.copyOf(Sets.union(contradicted, other.contradicted)),
        Set.copyOf(Sets.union(taken, other.taken)),
        settled);
  }

  /** Returns the choice for a table whose columns were made for these fields. */
  FeatureMembers forTableOf(Collection<String> fields) {
    return new FeatureMembers(
        contradicted,
        taken,
        ALL.stream().filter(member -> fields.contains(lastingName(member))).collect(toSet()));
  }

  /** Returns, by the name of each field that takes a member, the name that its table records. */
  Map<String, String> lastingNames() {
    return contradicted.stream().collect(toMap(this::fieldOf, FeatureMembers::lastingName));
  }

  private static String lastingName(String member) {
    return "a feature's own " + member;
  }

  String fieldOf(String member) {
    if (settled.contains(member)) {
      return lastingName(member);
    } else if (!contradicted.contains(member)) {
      return member;
    }
    String name = PREFIX + member;
    for (int number = 2; taken.contains(name); number++) {
      name = PREFIX + member + "_" + number;
    }
    return name;
  }
}
