package org.geoquilt.client.backup;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.geoquilt.data.format.ListedName;
import org.geoquilt.data.format.Quoting;

/**
 * What a restore takes from a backup.
 *
 * @param snapshot the named snapshot to take in place of the present
 * @param tables the tables and views to take, as typed; all if there are none
 */
public record RestoreSelection(Optional<String> snapshot, List<String> tables) {
  public static final RestoreSelection EVERYTHING =
      new RestoreSelection(Optional.empty(), List.of());

  static final Set<String> RELATIONS = Set.of("table", "view", "broken view");

  private static final Pattern IDENTITY =
      Pattern.compile("\\(SEQUENCE NAME ((?:\"[^\"]*+\"\\.?)++)\\)");

  /** Returns the backup itself, or its named snapshot. */
  Manifest versionIn(Manifest backup) {
    Manifest whole = snapshot.isEmpty() ? backup : backup.namedSnapshots().get(snapshot.get());
    if (whole == null) {
      throw new IllegalArgumentException(
          "the backup has no snapshot \"%s\"; it has %s"
              .formatted(snapshot.get(), new TreeSet<>(backup.namedSnapshots().keySet())));
    }
    return whole;
  }

  /**
   * Returns a manifest of just the chosen relations. It has the sequences that they own, and those
   * other sequences and functions that they use and the cluster lacks.
   */
  Manifest from(Manifest whole, Set<String> existing, Set<String> existingSchemas) {
    if (tables.isEmpty()) {
      return whole;
    }
    Set<String> chosen =
        tables.stream().map(typed -> find(typed, whole)).collect(Collectors.toSet());
    Set<String> relations = new HashSet<>(Sets.union(chosen, sequencesOf(chosen, whole, existing)));
    addCalled(relations, whole, existing);
    Set<String> schemas =
        relations.stream()
            .map(name -> ListedName.parse(name).schemaOrPublic())
            .collect(Collectors.toSet());
    Predicate<Manifest.Definition> isNeeded =
        each ->
            switch (each.kind()) {
              case "schema" ->
                  schemas.contains(each.name()) && !existingSchemas.contains(each.name());
              case "schema rights" ->
                  schemas.contains(each.name())
                      && !each.name().equals("public")
                      && !existingSchemas.contains(each.name());
              case "sequence" ->
                  relations.contains(each.name())
                      && (!isOwnership(each) || isOwnedByAny(each, chosen));
              case "table",
                  "view",
                  "broken view",
                  "comment",
                  "index",
                  "counter",
                  "function",
                  "function comment",
                  "rights",
                  "broken policy" ->
                  relations.contains(each.name());
              default -> false;
            };
    return whole.subset(isNeeded);
  }

  /**
   * Returns the name under which the backup lists a relation. A schema may be typed without quotes.
   */
  private static String find(String typed, Manifest backup) {
    List<String> names =
        backup.definitions().stream()
            .filter(each -> RELATIONS.contains(each.kind()))
            .map(Manifest.Definition::name)
            .toList();
    return ListedName.readingsOf(typed).stream()
        .map(ListedName::text)
        .filter(names::contains)
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("the backup has no table or view " + typed));
  }

  /**
   * A dump writes a sequence's name in one way: in a literal of a default, or in the clause of an
   * identity.
   */
  private static Set<String> sequencesOf(
      Set<String> tables, Manifest backup, Set<String> existing) {
    String definitions =
        backup.definitions().stream()
            .filter(each -> each.kind().equals("table") && tables.contains(each.name()))
            .map(Manifest.Definition::sql)
            .collect(Collectors.joining(" "));
    return backup.definitions().stream()
        .filter(each -> each.kind().equals("sequence"))
        .filter(
            each ->
                isOwnedByAny(each, tables)
                    || definitions.contains("(SEQUENCE NAME " + dumped(each.name()) + ")")
                    || (!existing.contains(each.name())
                        && definitions.contains(Quoting.literal(dumped(each.name())))))
        .map(Manifest.Definition::name)
        .collect(Collectors.toSet());
  }

  /**
   * Adds the missing functions and sequences that the views, policies and functions among these
   * relations name. The client has no parser, so it may take one too many, which does no harm.
   */
  private static void addCalled(Set<String> relations, Manifest backup, Set<String> existing) {
    List<String> called;
    do {
      String sql =
          backup.definitions().stream()
              .filter(each -> relations.contains(each.name()) && each.sql().startsWith("CREATE "))
              .filter(each -> !each.isPlainTable())
              .map(Manifest.Definition::sql)
              .collect(Collectors.joining(" "));
      called =
          backup.definitions().stream()
              .filter(each -> !existing.contains(each.name()) && !RELATIONS.contains(each.kind()))
              .filter(each -> isUsedIn(sql, each) && hasSchemaOf(sql, each))
              .map(Manifest.Definition::name)
              .toList();
    } while (relations.addAll(called));
  }

  private static boolean hasSchemaOf(String sql, Manifest.Definition definition) {
    String schema = ListedName.parse(definition.name()).schema();
    return schema == null
        || Pattern.compile(wholeWord(schema.replace("\"", "\"\"")), Pattern.CASE_INSENSITIVE)
            .matcher(sql)
            .find();
  }

  private static String wholeWord(String name) {
    return "(?<!\\w)" + Pattern.quote(name) + "(?!\\w)";
  }

  static boolean isUsedIn(String sql, Manifest.Definition definition) {
    String name = ListedName.parse(definition.name()).name().replace("\"", "\"\"");
    String use =
        switch (definition.kind()) {
          case "function" ->
              "(?<!\\w)" + Pattern.quote(name.replaceFirst("\\([^(]*$", "")) + "\"?\\s*\\(";
          case "sequence" -> "val\\s*\\(\\s*'([^']*\\.)?\"?" + Pattern.quote(name) + "\"?'";
          case "table", "view", "broken view" -> wholeWord(name);
          default -> null;
        };
    return use != null && Pattern.compile(use, Pattern.CASE_INSENSITIVE).matcher(sql).find();
  }

  /** Returns the sequences of a table's identity columns, as a dump writes them. */
  static List<String> identitySequencesOf(Manifest.Definition table) {
    return IDENTITY.matcher(table.sql()).results().map(found -> found.group(1)).toList();
  }

  static boolean isOwnership(Manifest.Definition ofSequence) {
    return ofSequence.sql().startsWith("ALTER SEQUENCE");
  }

  private static boolean isOwnedByAny(Manifest.Definition ofSequence, Set<String> tables) {
    return isOwnership(ofSequence)
        && tables.stream()
            .anyMatch(
                table ->
                    Pattern.compile(
                            Pattern.quote(" OWNED BY " + dumped(table) + ".") + "(\"[^\"]*+\")++$")
                        .matcher(ofSequence.sql())
                        .find());
  }

  /** Returns a listed name as a dump writes it in SQL. */
  static String dumped(String listed) {
    ListedName name = ListedName.parse(listed);
    return name.schema() == null ? Quoting.name(name.name()) : name.sql();
  }
}
