package org.geoquilt.catalog;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * All that decides, beside its owner, who may use a schema or a relation.
 *
 * @param grants the owner needs none
 * @param waived the privileges that have been revoked from the owner
 * @param policies only a table has any
 * @param defaults only a schema has any
 */
public record Protection(
    List<Grant> grants,
    Set<Privilege> waived,
    List<Policy> policies,
    Set<Option> options,
    List<DefaultGrant> defaults) {
  /** That of a new object, which only its owner can use. */
  public static final Protection INITIAL =
      new Protection(List.of(), Set.of(), List.of(), Set.of(), List.of());

  private static final int PER_ENTRY = 8;

  /** The switches of a table or a view. */
  public enum Option {
    ROW_SECURITY,
    FORCE_ROW_SECURITY,
    SECURITY_BARRIER,
    SECURITY_INVOKER,
    AUDIT_READS
  }

  public Protection {
    grants = List.copyOf(grants);
    waived = Sets.immutableEnumSet(waived);
    policies = List.copyOf(policies);
    options = Sets.immutableEnumSet(options);
    defaults = List.copyOf(defaults);
  }

  public boolean has(Option option) {
    return options.contains(option);
  }

  public Protection with(Option option, boolean on) {
    Set<Option> one = Set.of(option);
    return new Protection(
        grants,
        waived,
        policies,
        on ? Sets.union(options, one) : Sets.difference(options, one),
        defaults);
  }

  public Protection withGrants(List<Grant> others) {
    return new Protection(others, waived, policies, options, defaults);
  }

  public Protection withWaived(Set<Privilege> others) {
    return new Protection(grants, others, policies, options, defaults);
  }

  public Protection withPolicies(List<Policy> others) {
    return new Protection(grants, waived, others, options, defaults);
  }

  public Protection withDefaults(List<DefaultGrant> others) {
    return new Protection(grants, waived, policies, options, others);
  }

  /** Returns about how many characters it takes to store. */
  public int size() {
    int size =
        Stream.concat(grants.stream(), defaults.stream().map(DefaultGrant::grant))
            .mapToInt(each -> PER_ENTRY + each.grantee().length() + each.grantor().length())
            .sum();
    for (Policy policy : policies) {
      size +=
          Streams.concat(
                  Stream.of(policy.name(), policy.using(), policy.check()),
                  policy.roles().stream(),
                  policy.sources().stream().flatMap(source -> source.columnNames().stream()))
              .mapToInt(text -> PER_ENTRY + text.length())
              .sum();
    }
    return size;
  }

  /** Whether a grant, a policy or a default names the role. */
  public boolean mentions(String role) {
    return roles().anyMatch(role::equals);
  }

  Stream<String> roles() {
    return Streams.concat(
        grants.stream().flatMap(each -> Stream.of(each.grantee(), each.grantor())),
        policies.stream().flatMap(each -> each.roles().stream()),
        defaults.stream().flatMap(each -> Stream.of(each.creator(), each.grant().grantee())));
  }

  /** Leaves out the grants, and the roles of policies, that name any other role than these. */
  public Protection forRoles(Predicate<String> roles) {
    return forRoles(roles, Policy::forRoles);
  }

  /** Does the same to a protection that is to come back, which must not show anybody more. */
  public Protection withoutDroppedRoles(Predicate<String> exists) {
    return forRoles(exists, Policy::withoutDroppedRoles);
  }

  private Protection forRoles(
      Predicate<String> roles, BiFunction<Policy, Predicate<String>, Policy> narrow) {
    Predicate<String> kept = roles.or(Set.of(Grant.PUBLIC, Grant.OWNER)::contains);
    return withGrants(
            grants.stream()
                .filter(each -> kept.test(each.grantee()) && kept.test(each.grantor()))
                .toList())
        .withPolicies(
            policies.stream()
                .map(each -> narrow.apply(each, kept))
                .filter(each -> !each.roles().isEmpty())
                .toList());
  }
}
