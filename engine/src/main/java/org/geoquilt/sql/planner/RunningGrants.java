package org.geoquilt.sql.planner;

import static java.util.stream.Collectors.toMap;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.RelationKind;
import org.geoquilt.catalog.Table;
import org.geoquilt.sql.planner.StatementRights.Need;

/**
 * Tells whether a REVOKE has taken from a running query what it reads. Unlike a FETCH, such a query
 * goes on when an object is dropped or a view is replaced, as long as the privileges on what it
 * reads remain. Any thread may ask.
 */
final class RunningGrants {
  /**
   * The rights that a view's owner lent to the query.
   *
   * @param oids the objects that the view reads with them
   * @param holders whose rights count now. A new owner takes the lender's place, but does not vouch
   *     for a text that has been replaced
   */
  private record Loan(String lender, Set<Long> oids, List<String> holders) {
    static Optional<Loan> of(Table view, String reader, CommittedStates since) {
      CatalogObject now = since.now(view).orElse(view);
      String heir = CommittedStates.lenderOf(now).orElse(reader);
      return CommittedStates.lenderOf(view)
          .map(
              lender -> {
                Set<Long> oids = new HashSet<>();
                addSources(view, since.pinned().namespace(), oids);
                return new Loan(
                    lender,
                    oids,
                    CommittedStates.haveSameText(view, now)
                        ? List.of(heir)
                        : List.of(lender, heir));
              });
    }

    /** It follows functions and policies, but not further views, which have their own lenders. */
    private static void addSources(Relation user, Namespace namespace, Set<Long> oids) {
      for (long oid : user.dependencies()) {
        Optional<Relation> used = namespace.relation(oid).filter(_ -> oids.add(oid));
        used.ifPresent(source -> oids.add(source.schema()));
        used.filter(source -> source.kind() != RelationKind.VIEW)
            .ifPresent(source -> addSources(source, namespace, oids));
      }
    }
  }

  /** The columns that each mention of a table names. They are found only if a grant is lost. */
  private final Map<Need, Queue<Supplier<List<Integer>>>> mentions = new ConcurrentHashMap<>();

  /** Says that a grant on these columns would do in place of one on their whole table. */
  void noteColumns(Need whole, Supplier<List<Integer>> columns) {
    mentions.computeIfAbsent(whole, _ -> new ConcurrentLinkedQueue<>()).add(columns);
  }

  /**
   * Fails with 42501 if one of the privileges to read is gone in the later state.
   *
   * @param reader the role that runs the query
   */
  void check(
      Map<Need, CatalogObject> needs,
      String reader,
      CommittedStates since,
      Function<String, Authority> roles) {
    List<Loan> loans =
        needs.values().stream()
            .filter(object -> object instanceof Table view && !view.storesRows())
            .collect(toMap(CatalogObject::oid, Table.class::cast, (one, _) -> one))
            .values()
            .stream()
            .flatMap(view -> Loan.of(view, reader, since).stream())
            .toList();
    needs.forEach(
        (need, object) -> {
          if (need.isToRead()) {
            CatalogObject now = since.withLatestRights(object);
            for (String role : holdersOf(need, reader, loans)) {
              Authority holder = roles.apply(role);
              if (!hasNamedColumns(holder, need, now)) {
                holder.checkHas(need.privilege(), now, need.column());
              }
            }
          }
        });
  }

  /** Returns the roles that must now have what one role needed when the query was planned. */
  private static Set<String> holdersOf(Need need, String reader, List<Loan> loans) {
    Set<String> holders = new HashSet<>();
    loans.stream()
        .filter(loan -> loan.lender().equals(need.role()) && loan.oids().contains(need.oid()))
        .forEach(loan -> holders.addAll(loan.holders()));
    if (holders.isEmpty() || need.role().equals(reader)) {
      holders.add(need.role());
    }
    return holders;
  }

  private boolean hasNamedColumns(Authority holder, Need need, CatalogObject table) {
    return holder.has(need.privilege(), table, need.column())
        || (mentions.containsKey(need)
            && holder.has(Privilege.SELECT, table, Authority.ANY_COLUMN)
            && mentions.get(need).stream()
                .flatMap(columns -> columns.get().stream())
                .allMatch(column -> holder.has(Privilege.SELECT, table, column)));
  }
}
