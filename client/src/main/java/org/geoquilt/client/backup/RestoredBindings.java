package org.geoquilt.client.backup;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.Quoting;

/**
 * Finds the restored views and policies that would rely on another object than they did in the
 * backup. A backup holds their text, whose names mean whatever the cluster has. Whoever made such a
 * namesake would otherwise decide which rows they show.
 */
final class RestoredBindings {
  static final String DEPENDENCIES = "SELECT name, used FROM system.dependencies";

  private static final Set<String> KINDS = Set.of("table", "view", "broken view", "function");
  private static final Pattern OWNER = Pattern.compile("(?s)ALTER .* OWNER TO ((?:\"[^\"]*+\")++)");

  /** The tables, views and functions of a backup or a cluster, with their owners, by name. */
  private record Inventory(Map<String, Manifest.Definition> objects, Map<String, String> owners) {
    static Inventory of(List<Manifest.Definition> definitions) {
      Inventory inventory = new Inventory(new LinkedHashMap<>(), new HashMap<>());
      for (Manifest.Definition each : definitions) {
        Matcher owner = OWNER.matcher(each.sql());
        if (KINDS.contains(each.kind())) {
          inventory.objects.put(each.name(), each);
        } else if (each.kind().equals("rights") && owner.matches()) {
          inventory.owners.put(each.name(), owner.group(1));
        }
      }
      return inventory;
    }

    Stream<Manifest.Definition> functions() {
      return objects.values().stream().filter(each -> each.kind().equals("function"));
    }
  }

  private final Inventory saved;
  private final Set<List<String>> savedDependencies;

  /** The functions in the backup's order, by their names without parameters. */
  private final SetMultimap<String, String> overloads = LinkedHashMultimap.create();

  /** What the cluster had before the restore, and the backup lacks or defines otherwise. */
  private final Set<String> namesakes;

  private final Set<String> unchangedFunctions;

  /** Compares the cluster with all of a backup, before anything of that is restored. */
  RestoredBindings(List<Manifest.Definition> cluster, Manifest backup) {
    saved = Inventory.of(backup.definitions());
    savedDependencies = Set.copyOf(backup.dependencies());
    saved.functions().forEach(each -> overloads.put(withoutParameters(each.name()), each.name()));
    Inventory present = Inventory.of(cluster);
    namesakes =
        Set.copyOf(Sets.filter(present.objects.keySet(), name -> !isAsSaved(name, present)));
    unchangedFunctions =
        present
            .functions()
            .map(Manifest.Definition::name)
            .filter(name -> saved.objects.containsKey(name) && !namesakes.contains(name))
            .collect(Collectors.toSet());
  }

  /** Returns the backup's functions that the cluster has already, with the same text and owner. */
  Set<String> unchangedFunctions() {
    return unchangedFunctions;
  }

  /** A table may have been altered since. Releases before 0.3 had no owners, and hid no rows. */
  private boolean isAsSaved(String name, Inventory present) {
    Manifest.Definition then = saved.objects.get(name);
    Manifest.Definition now = present.objects.get(name);
    return saved.owners.isEmpty()
        || (then != null
            && Objects.equals(saved.owners.get(name), present.owners.get(name))
            && (then.sql().equals(now.sql()) || (then.isPlainTable() && now.isPlainTable())));
  }

  private static String withoutParameters(String function) {
    return function.replaceFirst("\\([^(]*$", "(");
  }

  /**
   * Closes each of the restored relations that relies on a namesake or on a later overload, be it
   * through views and functions, and then the {@link ClosedReaders}. Returns a remark for each.
   */
  List<String> closeMisbound(Connection connection, Manifest restored, boolean isSnapshot)
      throws SQLException {
    Map<String, String> causes = misbound(connection);
    List<String> remarks = new ArrayList<>();
    for (Manifest.Definition each : Inventory.of(restored.definitions()).objects.values()) {
      if (each.kind().equals("function") || !causes.containsKey(each.name())) {
        continue;
      }
      close(connection, each.name());
      remarks.add(
          "Warning: %s would use %s, which is not what it used in the backup. So %s"
              .formatted(each.name(), causes.get(each.name()), consequence(each, restored)));
    }
    Map<String, Manifest.Definition> objects = Inventory.of(restored.definitions()).objects;
    for (Map.Entry<String, String> reader :
        new ClosedReaders(connection, restored)
            .find(viewsWithoutOwner(connection, objects), isSnapshot)
            .entrySet()) {
      close(connection, reader.getKey());
      remarks.add(
          "Warning: %s would use %s, whose rows are now hidden. So %s"
              .formatted(
                  reader.getKey(),
                  reader.getValue(),
                  consequence(objects.get(reader.getKey()), restored)));
    }
    return remarks;
  }

  private Set<String> viewsWithoutOwner(
      Connection connection, Map<String, Manifest.Definition> restored) throws SQLException {
    Map<String, String> owners = Inventory.of(Manifest.Definition.readAll(connection)).owners;
    return restored.values().stream()
        .filter(each -> each.kind().equals("view"))
        .map(Manifest.Definition::name)
        .filter(name -> saved.owners.containsKey(name))
        .filter(name -> !saved.owners.get(name).equals(owners.get(name)))
        .collect(Collectors.toSet());
  }

  private static void close(Connection connection, String relation) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute("CALL system.close_restored(" + Quoting.literal(relation) + ")");
    }
  }

  private static String consequence(Manifest.Definition relation, Manifest restored) {
    if (relation.isPlainTable()) {
      return restored.definitions().stream()
          .filter(each -> each.isPolicy() && each.name().equals(relation.name()))
          .map(Manifest.Definition::sql)
          .collect(Collectors.joining("; ", "its policies are left out: ", ""));
    }
    return relation.kind().equals("table")
        ? "it is a plain table in place of: " + relation.sql()
        : "it has security_invoker set";
  }

  /** Returns the objects that rely on a wrong one, each with that one. */
  private Map<String, String> misbound(Connection connection) throws SQLException {
    SetMultimap<String, String> users = LinkedHashMultimap.create();
    Map<String, String> causes = new HashMap<>();
    for (List<String> dependency : TextResults.rows(connection, DEPENDENCIES)) {
      users.put(dependency.getLast(), dependency.getFirst());
      if (!savedDependencies.contains(dependency)
          && isLaterOverload(dependency.getLast(), dependency.getFirst())) {
        causes.put(dependency.getFirst(), dependency.getLast());
      }
    }
    addUnboundUses(users);
    namesakes.forEach(wrong -> users.get(wrong).forEach(user -> causes.put(user, wrong)));
    Deque<String> waiting = new ArrayDeque<>(causes.keySet());
    while (!waiting.isEmpty()) {
      String used = waiting.remove();
      if (!saved.objects.containsKey(used) || !saved.objects.get(used).isPlainTable()) {
        for (String user : users.get(used)) {
          if (causes.putIfAbsent(user, causes.get(used)) == null) {
            waiting.add(user);
          }
        }
      }
    }
    return causes;
  }

  /**
   * What release 0.3.0 stored has no casts, so its text may mean an overload that came later. That
   * release's own backups do not say what a call meant, so all other roles' overloads are suspect.
   */
  private boolean isLaterOverload(String used, String user) {
    Set<String> all = overloads.get(withoutParameters(used));
    return all.stream().anyMatch(each -> savedDependencies.contains(List.of(user, each)))
        || Stream.of(Iterables.getFirst(all, used), user)
            .noneMatch(each -> Objects.equals(saved.owners.get(each), saved.owners.get(used)));
  }

  /** A body that is written as a string is bound to nothing, so any name in it counts. */
  private void addUnboundUses(SetMultimap<String, String> users) {
    Set<String> bound = Set.copyOf(users.values());
    for (Manifest.Definition function :
        saved.functions().filter(each -> !bound.contains(each.name())).toList()) {
      Matcher quote = Pattern.compile("(?i)\\bAS\\s*E?['$]").matcher(function.sql());
      if (quote.find()) {
        String body = function.sql().substring(quote.end());
        saved.objects.values().stream()
            .filter(each -> RestoreSelection.isUsedIn(body, each))
            .forEach(each -> users.put(each.name(), function.name()));
      }
    }
  }
}
