package org.geoquilt.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The effects of GRANT and REVOKE on a list of grants, by PostgreSQL's rules. */
public final class AccessControlList {
  private AccessControlList() {}

  /** Returns the list with the grant. An earlier grant option stays. */
  public static List<Grant> grant(List<Grant> grants, Grant added) {
    List<Grant> all = new ArrayList<>(grants);
    if (all.stream().noneMatch(added::matches)) {
      all.add(added);
    } else if (added.grantable()) {
      all.replaceAll(each -> each.matches(added) ? added : each);
    }
    return all;
  }

  /**
   * Returns the list without the grant, or without only its grant option if it is {@link
   * Grant#grantable}. A privilege that is revoked from a table is revoked from its columns too.
   */
  public static List<Grant> revoke(List<Grant> grants, Grant revoked) {
    List<Grant> left = new ArrayList<>();
    for (Grant each : grants) {
      boolean meant =
          each.grantee().equals(revoked.grantee())
              && each.grantor().equals(revoked.grantor())
              && each.privilege() == revoked.privilege()
              && (revoked.column() == Grant.WHOLE || revoked.column() == each.column());
      if (!meant) {
        left.add(each);
      } else if (revoked.grantable()) {
        left.add(each.withGrantOption(false));
      }
    }
    return left;
  }

  /**
   * Returns the grants to which a chain of grant options leads from the owner. Each comes after the
   * one that it depends on.
   */
  public static List<Grant> supported(List<Grant> grants) {
    List<Grant> reached =
        new ArrayList<>(
            grants.stream().filter(each -> each.grantor().equals(Grant.OWNER)).toList());
    Set<Grant> seen = new HashSet<>(reached);
    for (int next = 0; next < reached.size(); next++) {
      Grant option = reached.get(next);
      for (Grant each : option.grantable() ? grants : List.<Grant>of()) {
        if (each.grantor().equals(option.grantee())
            && each.privilege() == option.privilege()
            && (option.column() == Grant.WHOLE || option.column() == each.column())
            && seen.add(each)) {
          reached.add(each);
        }
      }
    }
    return reached;
  }

  /** Returns what both lists give. A grant has its option only if it has that in both. */
  public static List<Grant> common(List<Grant> some, List<Grant> others) {
    Set<Grant> known = Set.copyOf(others);
    return some.stream()
        .flatMap(
            each ->
                known.contains(each)
                    ? Stream.of(each)
                    : Stream.of(each.withGrantOption(false))
                        .filter(_ -> known.contains(each.withGrantOption(!each.grantable()))))
        .toList();
  }

  /** Returns the list for a new owner, whose own entries become the owner's. */
  public static List<Grant> forNewOwner(List<Grant> grants, String owner) {
    UnaryOperator<String> renamed = role -> role.equals(owner) ? Grant.OWNER : role;
    List<Grant> all = List.of();
    for (Grant each : grants) {
      if (!each.grantee().equals(owner) || each.column() != Grant.WHOLE) {
        all =
            grant(
                all,
                new Grant(
                    renamed.apply(each.grantee()),
                    renamed.apply(each.grantor()),
                    each.privilege(),
                    each.column(),
                    each.grantable()));
      }
    }
    return all;
  }
}
