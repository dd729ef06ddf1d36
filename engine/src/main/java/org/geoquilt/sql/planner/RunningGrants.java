package org.geoquilt.sql.planner;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Table;
import org.geoquilt.sql.planner.StatementRights.Need;

/**
 * Tells whether a REVOKE has taken from a running query what it reads. Unlike a FETCH, such a query
 * goes on in case of doubt: when an object is dropped, or when a view no longer reads as planned.
 * Any thread may ask.
 */
final class RunningGrants {
  /** The columns that each mention of a table names. They are found only if a grant is lost. */
  private final Map<Need, Queue<Supplier<List<Integer>>>> mentions = new ConcurrentHashMap<>();

  /** Says that a grant on these columns would do in place of one on their whole table. */
  void noteColumns(Need whole, Supplier<List<Integer>> columns) {
    mentions.computeIfAbsent(whole, _ -> new ConcurrentLinkedQueue<>()).add(columns);
  }

  /** Fails with 42501 if one of the privileges to read is gone in the later state. */
  void check(
      Map<Need, CatalogObject> needs, CommittedStates since, Function<String, Authority> roles) {
    needs.forEach(
        (need, object) -> {
          Authority holder = roles.apply(need.role());
          CatalogObject now = since.withLatestRights(object);
          if (need.isToRead()
              && !hasNamedColumns(holder, need, now)
              && needs.values().stream().noneMatch(view -> hasChanged(view, need.role(), since))) {
            holder.checkHas(need.privilege(), now, need.column());
          }
        });
  }

  private boolean hasNamedColumns(Authority holder, Need need, CatalogObject table) {
    return holder.has(need.privilege(), table, need.column())
        || (mentions.containsKey(need)
            && holder.has(Privilege.SELECT, table, Authority.ANY_COLUMN)
            && mentions.get(need).stream()
                .flatMap(columns -> columns.get().stream())
                .allMatch(column -> holder.has(Privilege.SELECT, table, column)));
  }

  /** Whether it is a view that lent this role's rights, and has another owner or text by now. */
  private static boolean hasChanged(CatalogObject object, String lender, CommittedStates since) {
    return object instanceof Table view
        && !view.storesRows()
        && view.owningRole().equals(lender)
        && since.now(view).filter(now -> !CommittedStates.showSameRows(view, now)).isPresent();
  }
}
