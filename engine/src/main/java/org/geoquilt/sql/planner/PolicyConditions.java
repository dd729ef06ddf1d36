package org.geoquilt.sql.planner;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.Policy;
import org.geoquilt.catalog.Table;

/**
 * The conditions by which policies choose the rows that one role reads of a table. A row passes if
 * it meets any of the first kind and all of the second.
 */
record PolicyConditions(Set<String> anyOf, Set<String> allOf) {
  private static final String TRUE = "true";
  static final PolicyConditions NONE = new PolicyConditions(Set.of(TRUE), Set.of());

  static PolicyConditions of(Authority reader, Table table) {
    if (!reader.isSubjectToPolicies(table)) {
      return NONE;
    }
    Map<Boolean, Set<String>> conditions =
        reader.policiesFor(Policy.Command.SELECT, table).stream()
            .filter(policy -> !policy.using().isEmpty())
            .collect(
                Collectors.partitioningBy(
                    Policy::permissive, Collectors.mapping(Policy::using, Collectors.toSet())));
    return new PolicyConditions(conditions.get(true), conditions.get(false));
  }

  /** Whether their texts alone prove that this one passes each row that the other passes. */
  boolean passesAllOf(PolicyConditions other) {
    return (anyOf.contains(TRUE) || anyOf.containsAll(other.anyOf))
        && other.allOf.containsAll(allOf);
  }
}
