package org.geoquilt.catalog;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A row security policy of a table. Its conditions are SQL. Once stored, they have ids in place of
 * the table's own columns (see {@code PolicyColumns}), and name other relations as a view does.
 *
 * @param permissive false if it is restrictive
 * @param roles those to which it applies, or {@link Grant#PUBLIC}
 * @param using the condition for stored rows, or empty
 * @param check the condition for new rows, or empty
 * @param sources what the subqueries of both conditions read
 */
public record Policy(
    String name,
    Command command,
    boolean permissive,
    List<String> roles,
    String using,
    String check,
    List<ViewSource> sources) {
  /** The statements to which a policy applies. */
  public enum Command {
    ALL,
    SELECT,
    INSERT,
    UPDATE,
    DELETE
  }

  public Policy {
    roles = List.copyOf(roles);
    sources = List.copyOf(sources);
  }

  /** Returns the condition for new rows, which is USING unless there is a WITH CHECK. */
  public String conditionOfNewRows() {
    return check.isEmpty() ? using : check;
  }

  /** Returns a view that reads all that the conditions read, for finding what they depend on. */
  public TableRule.View asView() {
    return viewOf(Stream.of(using, check).filter(each -> !each.isEmpty()).collect(joining(", ")));
  }

  /** Returns a view whose select list is this text, with the policy's meaning of names. */
  public TableRule.View viewOf(String conditions) {
    return new TableRule.View("select " + conditions, sources, false, true);
  }

  /** Returns the policy with each of the conditions that it has rewritten. */
  public Policy mapConditions(UnaryOperator<String> rewrite) {
    return new Policy(
        name,
        command,
        permissive,
        roles,
        using.isEmpty() ? "" : rewrite.apply(using),
        check.isEmpty() ? "" : rewrite.apply(check),
        sources);
  }

  /** Returns the policy for only some of its roles. */
  public Policy forRoles(Predicate<String> kept) {
    return new Policy(
        name, command, permissive, roles.stream().filter(kept).toList(), using, check, sources);
  }

  /**
   * Returns the policy without the roles that have been dropped. Nothing says who their members
   * were, so a restrictive policy that loses one applies to everybody.
   */
  public Policy withoutDroppedRoles(Predicate<String> exists) {
    return permissive || roles.stream().allMatch(exists)
        ? forRoles(exists)
        : new Policy(name, command, false, List.of(Grant.PUBLIC), using, check, sources);
  }

  public boolean reads(long relation) {
    return sources.stream().anyMatch(source -> source.oid() == relation);
  }
}
