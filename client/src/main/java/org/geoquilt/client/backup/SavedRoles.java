package org.geoquilt.client.backup;

import com.google.common.collect.Lists;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.client.TextResults;
import org.geoquilt.data.format.Quoting;

/**
 * Restores the roles that a cluster lacks, with their parameters and memberships. The roles that it
 * has stay as they are, so a restore gives back nothing that has been revoked from one.
 *
 * @param allowsLogins whether the users that it creates can log in, if they could before
 */
record SavedRoles(
    Connection connection, List<Manifest.Definition> definitions, boolean allowsLogins) {
  static final Set<String> KINDS = Set.of("user", "setting", "membership");

  /** A transaction can change users only so often. */
  private static final int DEFINITIONS_A_COMMIT = 500;

  private static final String SETS_AS_OF = " SET \"geoquilt\".\"as_of\" ";
  private static final Pattern NAME = Pattern.compile("\"((?:[^\"]|\"\")++)\"");
  private static final Pattern BEFORE_LITERAL = Pattern.compile("(?:\"[^\"]*+\"|[^\"']++)*+");

  private record Membership(String group, String member) {
    /** Reads a GRANT of some groups to one member. */
    static Stream<Membership> parse(String sql) {
      List<String> names =
          NAME.matcher(sql).results().map(name -> name.group(1).replace("\"\"", "\"")).toList();
      return names.stream()
          .limit(Math.max(0, names.size() - 1))
          .map(group -> new Membership(group, names.getLast()));
    }

    Manifest.Definition definition() {
      return new Manifest.Definition(
          "membership", member, "GRANT " + Quoting.name(group) + " TO " + Quoting.name(member));
    }
  }

  /**
   * Commits the roles, and returns a remark for whatever is left out. A role shares a commit with
   * its parameters and memberships, since a second run passes over them all. The roles that every
   * cluster has get the parameters that they lack.
   */
  List<String> restore() throws SQLException {
    Set<String> users = present("name", "user");
    Set<String> settings = present("sql", "setting");
    Set<String> parameters =
        settings.stream().map(SavedRoles::parameter).collect(Collectors.toSet());
    List<Membership> memberships =
        ofKind("membership").map(Manifest.Definition::sql).flatMap(Membership::parse).toList();

    Map<String, List<Manifest.Definition>> missing = new LinkedHashMap<>();
    // Groups come first, so that a large group's memberships are spread over its members' commits.
    memberships.stream()
        .filter(each -> !users.contains(each.group()))
        .forEach(each -> missing.putIfAbsent(each.group(), new ArrayList<>()));
    List<String> remarks = new ArrayList<>();
    for (Manifest.Definition each : Stream.concat(ofKind("user"), ofKind("setting")).toList()) {
      if (!users.contains(each.name()) && !parameters.contains(parameter(each.sql()))) {
        missing
            .computeIfAbsent(each.name(), _ -> new ArrayList<>())
            .add(withAllowedLogin(each, remarks));
        if (each.kind().equals("setting") && parameter(each.sql()).contains(SETS_AS_OF)) {
          remarks.add(
              "Warning: a backup has no history, so this default may make queries fail: "
                  + each.sql());
        }
      } else if (each.kind().equals("setting") && !settings.contains(each.sql())) {
        remarks.add("Left out, as the cluster has that user or parameter: " + each.sql());
      }
    }

    Set<Membership> existing =
        present("sql", "membership").stream()
            .flatMap(Membership::parse)
            .collect(Collectors.toSet());
    List<String> order = List.copyOf(missing.keySet());
    for (Membership each : memberships) {
      int later = Math.max(order.indexOf(each.group()), order.indexOf(each.member()));
      if (later >= 0) {
        missing.get(order.get(later)).add(each.definition());
      } else if (!existing.contains(each)) {
        remarks.add("Left out, as the cluster has both roles: " + each.definition().sql());
      }
    }
    remarks.addAll(commit(missing.values()));
    return remarks;
  }

  private Manifest.Definition withAllowedLogin(Manifest.Definition saved, List<String> remarks) {
    String start = "CREATE USER " + Quoting.name(saved.name()) + " ";
    if (allowsLogins || !saved.sql().startsWith(start + "LOGIN")) {
      return saved;
    }
    remarks.add(
        "Warning: the cluster lacked the user "
            + Quoting.name(saved.name())
            + ", who comes back with NOLOGIN");
    return new Manifest.Definition(
        saved.kind(), saved.name(), start + "NO" + saved.sql().substring(start.length()));
  }

  private List<String> commit(Collection<List<Manifest.Definition>> roles) throws SQLException {
    List<String> remarks = new ArrayList<>();
    int uncommitted = 0;
    for (List<Manifest.Definition> role : roles) {
      for (List<Manifest.Definition> some : Lists.partition(role, DEFINITIONS_A_COMMIT)) {
        remarks.addAll(new DefinitionRunner(connection).runSkippingInvalid(some));
        uncommitted += some.size();
        if (uncommitted >= DEFINITIONS_A_COMMIT) {
          connection.commit();
          uncommitted = 0;
        }
      }
    }
    connection.commit();
    return remarks;
  }

  private Stream<Manifest.Definition> ofKind(String kind) {
    return definitions.stream().filter(each -> each.kind().equals(kind));
  }

  private Set<String> present(String column, String kind) throws SQLException {
    return Set.copyOf(
        TextResults.values(
            connection,
            "SELECT %s FROM system.definitions WHERE kind = '%s'".formatted(column, kind)));
  }

  /** Returns an ALTER ROLE up to its value. */
  private static String parameter(String sql) {
    return BEFORE_LITERAL.matcher(sql).results().findFirst().orElseThrow().group();
  }
}
