package org.geoquilt.client.read;

import com.google.common.collect.Sets;
import java.util.Set;

/**
 * Decides which column takes the {@code id} and the {@code time} that a GeoJSON feature has beside
 * its properties. The choice holds for all the features of a load.
 *
 * @param contradicted the members beside which some feature has a property of the same name with
 *     another value
 * @param taken the names of properties that start with {@link #PREFIX}
 */
record FeatureMembers(Set<String> contradicted, Set<String> taken) {
  static final String PREFIX = "feature_";
  static final FeatureMembers NONE = new FeatureMembers(Set.of(), Set.of());

  FeatureMembers union(FeatureMembers other) {
    return new FeatureMembers(
        Set.copyOf(Sets.union(contradicted, other.contradicted)),
        Set.copyOf(Sets.union(taken, other.taken)));
  }

  String fieldOf(String member) {
    if (!contradicted.contains(member)) {
      return member;
    }
    String name = PREFIX + member;
    for (int number = 2; taken.contains(name); number++) {
      name = PREFIX + member + "_" + number;
    }
    return name;
  }
}
