package org.geoquilt.client.backup;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;

/**
 * Finds the restored relations that read one which the restore has closed. A closed table looks
 * empty, so a policy or view that hides what it lists would hide nothing. A materialised view would
 * show those rows after its next refresh.
 */
record ClosedReaders(Connection connection, Manifest restored) {
  /**
   * Returns the relations to close, each with the closed one that it uses.
   *
   * @param withoutOwner the views that no longer read with their owners' rights
   * @param isSnapshot whether the backup itself may have left out the policies
   */
  Map<String, String> find(Set<String> withoutOwner, boolean isSnapshot) throws SQLException {
    Set<String> withPolicies =
        Set.copyOf(
            TextResults.values(
                connection,
                "SELECT name FROM system.definitions WHERE kind = 'rights' AND sql LIKE 'CREATE POLICY%'"));
    Set<String> closed = new HashSet<>(withoutOwner);
    closed.addAll(
        names(
            each ->
                each.kind().equals("broken policy")
                    || (each.isPolicy() && !withPolicies.contains(each.name()))));
    Set<String> guarded = names(each -> each.isPolicy() || each.kind().equals("view"));
    guarded.removeAll(closed);
    Map<String, String> found = readersOf(closed, guarded);
    if (isSnapshot && names(Manifest.Definition::isPolicy).isEmpty()) {
      // Such a snapshot does not say which tables had policies, but has closed their plain views.
      readersOf(
              names(
                  each ->
                      each.kind().equals("rights")
                          && each.sql().endsWith(" ENABLE ROW LEVEL SECURITY")),
              Set.of())
          .forEach(found::putIfAbsent);
    }
    return found;
  }

  /** Returns those of the guarded relations, and the materialised views, that are affected. */
  private Map<String, String> readersOf(Set<String> closed, Set<String> guarded)
      throws SQLException {
    Map<String, String> found = new LinkedHashMap<>();
    if (closed.isEmpty()) {
      return found;
    }
    SetMultimap<String, String> users = LinkedHashMultimap.create();
    TextResults.rows(connection, RestoredBindings.DEPENDENCIES)
        .forEach(row -> users.put(row.getLast(), row.getFirst()));
    Set<String> tables = names(Manifest.Definition::isPlainTable);
    Set<String> materialised = names(each -> each.kind().equals("table") && !each.isPlainTable());
    Set<String> reached = new HashSet<>(closed);
    Deque<String> waiting = new ArrayDeque<>(closed);
    while (!waiting.isEmpty()) {
      String used = waiting.remove();
      for (String user : users.get(used)) {
        if (materialised.contains(user)) {
          // Its rows stay as they were either way, so its own readers are not affected.
          if (!tables.contains(used) || !ownerSeesAllOf(used, user)) {
            found.putIfAbsent(user, used);
          }
        } else if (reached.add(user)) {
          waiting.add(user);
          if (guarded.contains(user)) {
            found.put(user, used);
          }
        }
      }
    }
    return found;
  }

  private boolean ownerSeesAllOf(String table, String view) throws SQLException {
    return !TextResults.values(
            connection,
            """
            SELECT 1 FROM pg_class t, pg_class v, pg_roles r
            WHERE t.oid = %s::regclass AND v.oid = %s::regclass AND r.oid = v.relowner
              AND (r.rolsuper OR r.rolbypassrls OR NOT t.relrowsecurity
                OR (pg_has_role(r.oid, t.relowner, 'USAGE') AND NOT t.relforcerowsecurity))"""
                .formatted(literal(table), literal(view)))
        .isEmpty();
  }

  private static String literal(String relation) {
    return Quoting.literal(ListedName.parse(relation).sql());
  }

  private Set<String> names(Predicate<Manifest.Definition> isWanted) {
    return restored.definitions().stream()
        .filter(isWanted)
        .map(Manifest.Definition::name)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
