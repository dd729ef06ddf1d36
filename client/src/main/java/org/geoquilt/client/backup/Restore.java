package org.geoquilt.client.backup;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.client.CommitInDoubtException;
import org.geoquilt.client.OwnSettings;
import org.geoquilt.client.TextResults;
import org.geoquilt.client.load.BulkLoad;

/**
 * Makes a backup's tables and load labels, in one transaction, in a cluster that has none of their
 * names. Users cannot share that transaction, so those that are missing are made first, and so are
 * the audit and the reference systems.
 *
 * <p>A manifest is not trusted: the gateway runs nothing from it but the definition that it claims
 * to be.
 *
 * @param remarks told of whatever does not come back as it was
 */
public record Restore(Connection connection, BackupFolder folder, Consumer<String> remarks) {

  /** A function may be left out or exist already, so its comment comes as late as its rights do. */
  private static final String FUNCTION_COMMENT = "function comment";

  /** The kinds of definitions that need all the users to exist. */
  private static final Set<String> RIGHTS =
      Set.of("schema rights", "rights", "broken policy", FUNCTION_COMMENT);

  private static final Pattern COLUMN = Pattern.compile("\\G(\"(?:[^\"]|\"\")++\")(?:, )?");

  public Restore(Connection connection, Path directory) {
    this(connection, directory, _ -> {});
  }

  public Restore(Connection connection, Path directory, Consumer<String> remarks) {
    this(connection, BackupFolder.of(directory), remarks);
  }

  /** Reads the whole chain as {@link #run} would, and fails where that would find it damaged. */
  public static Manifest check(BackupFolder folder) throws IOException {
    return BackupCheck.WITHOUT_PARSER.run(folder);
  }

  public Manifest run() throws IOException, SQLException {
    return run(RestoreSelection.EVERYTHING);
  }

  public Manifest run(RestoreSelection selection) throws IOException, SQLException {
    return run(selection, LoadVerdicts.NONE);
  }

  /**
   * Returns the manifest of what was restored. After any exception but a {@link
   * CommitInDoubtException}, no table has been made.
   */
  public Manifest run(RestoreSelection selection, LoadVerdicts verdicts)
      throws IOException, SQLException {
    boolean isFull = selection.equals(RestoreSelection.EVERYTHING);
    if (!isFull && !verdicts.equals(LoadVerdicts.NONE)) {
      throw new IllegalArgumentException(
          "only a full restore changes labels, so --table and --snapshot take no --stored or --lost");
    }
    OwnSettings.apply(connection);
    BackupChain chain = new BackupChain(folder).verified();
    Manifest backup = selection.versionIn(chain.manifest());
    Manifest manifest =
        selection.from(
            backup, present("kind IN ('sequence', 'function')"), present("kind = 'schema'"));
    BackupCheck.requireConsistent(manifest, folder);
    List<RowFiles> saved = BackupCheck.filesOf(manifest, chain);
    OwnerlessBackup.of(backup).setSearchPath(connection);
    List<Manifest.Definition> before = Manifest.Definition.readAll(connection);
    RestoredBindings bindings = new RestoredBindings(before, backup);
    SavedSchemaRights ofSchemas = SavedSchemaRights.choose(manifest.definitions(), before, isFull);
    boolean mergesSystems = mergesSystems(backup, manifest);
    Set<String> staging = stagingTables(manifest);
    Set<String> omitted = new HashSet<>(Sets.union(staging, bindings.unchangedFunctions()));
    if (mergesSystems) {
      omitted.add(SavedSystems.TABLE);
    }
    List<Manifest.Definition> relations =
        manifest.definitions().stream()
            .filter(
                each ->
                    !SavedRoles.KINDS.contains(each.kind())
                        && !RIGHTS.contains(each.kind())
                        && !omitted.contains(each.name()))
            .toList();

    TakenSequenceNames sequenceNames = new TakenSequenceNames(connection, before, relations);

    connection.setAutoCommit(false);
    // A trial, so that a name that is taken changes nothing at all.
    sequenceNames.borrow();
    defineRelations(relations);
    connection.rollback();

    connection.setAutoCommit(true);
    if (isFull) {
      // An open question must not change anything either.
      LaterLoads.decide(connection, manifest.labels(), verdicts);
    }
    new SavedVersions(connection, chain.manifest()).skipUnlessOwn();
    SavedAudit.restore(connection, manifest.audit());
    connection.setAutoCommit(false);
    boolean hadNoTables = before.stream().noneMatch(Manifest.Definition::isPlainTable);
    // A user whom a cluster in use lacks was probably dropped, and a snapshot needs only an owner.
    boolean allowsLogins = selection.snapshot().isEmpty() || hadNoTables;
    List<String> ofRoles =
        new SavedRoles(connection, manifest.definitions(), allowsLogins).restore();

    List<String> ofSystems =
        mergesSystems ? new SavedSystems(connection, chain, backup).restore() : List.of();
    List<RowFiles> tables = saved.stream().filter(each -> !omitted.contains(each.table())).toList();
    List<String> said = defineAndFill(relations, tables, sequenceNames);
    if (selection.snapshot().isPresent()) {
      UnusedSequences.movePastRows(connection, Lists.transform(tables, RowFiles::table));
    }
    said.addAll(defineRights(manifest, relations, ofSchemas.restored()));
    said.addAll(ofSchemas.remarks());
    said.addAll(brokenViews(relations));
    said.addAll(bindings.closeMisbound(connection, manifest, selection.snapshot().isPresent()));
    said.addAll(sequenceNames.giveBack());
    if (isFull) {
      said.addAll(LaterLoads.decide(connection, manifest.labels(), verdicts).apply(connection));
    }
    WithheldRights.gapsThatConcern(manifest)
        .forEach(gap -> said.add("Warning: this snapshot " + gap));
    staging.forEach(
        name -> said.add("Left out, as it held the rows of an unfinished load: " + name));
    said.addAll(ofRoles);
    said.addAll(ofSystems);
    said.addAll(DefinitionRunner.messages(connection.getWarnings()));
    try {
      CommitInDoubtException.commit(connection);
    } catch (CommitInDoubtException doubt) {
      // If it has committed, no second run gets as far as these.
      said.forEach(remarks);
      throw doubt;
    }
    said.forEach(remarks);
    return manifest;
  }

  /**
   * Whether the backup has added reference systems, whose table is not chosen or exists already.
   */
  private boolean mergesSystems(Manifest backup, Manifest chosen) throws SQLException {
    if (!SavedSystems.areAmong(backup.definitions())) {
      return false;
    }
    return present("kind IN ('table', 'view')").contains(SavedSystems.TABLE)
        ? SavedSystems.areAmong(Manifest.Definition.readAll(connection))
        : !SavedSystems.areAmong(chosen.definitions());
  }

  /**
   * Returns remarks. The rows of a materialised view may not fit the types that this release gives
   * its query. Then all begins again with a table in its place, so such views are filled first.
   */
  private List<String> defineAndFill(
      List<Manifest.Definition> relations, List<RowFiles> tables, TakenSequenceNames sequenceNames)
      throws IOException, SQLException {
    Map<String, Manifest.Definition> untyped = new HashMap<>();
    relations.stream()
        .filter(Restore::isUntypedView)
        .forEach(view -> untyped.put(view.name(), view));
    connection.clearWarnings();
    sequenceNames.borrow();
    List<String> said = new ArrayList<>(defineRelations(relations));
    try (Statement binding = connection.createStatement()) {
      binding.execute("CALL system.bind_restored()");
    }
    for (RowFiles table :
        tables.stream()
            .sorted(Comparator.comparing(each -> !untyped.containsKey(each.table())))
            .toList()) {
      try {
        table.load(connection);
      } catch (SQLException e) {
        Manifest.Definition view = untyped.get(table.table());
        if (view == null || e.getSQLState() == null || !e.getSQLState().startsWith("22")) {
          throw e;
        }
        connection.rollback();
        List<String> again =
            defineAndFill(
                relations.stream()
                    .map(each -> each.equals(view) ? asTableOfTexts(view) : each)
                    .toList(),
                tables,
                sequenceNames);
        again.add("Made a table of texts, as its query now has other types: " + view.sql());
        return again;
      }
    }
    return said;
  }

  /**
   * Returns remarks. The rights share the transaction of the rows, so no row is ever without its
   * policies. Only the relations that this restore has made get any.
   */
  private List<String> defineRights(
      Manifest manifest, List<Manifest.Definition> relations, List<Manifest.Definition> ofSchemas)
      throws SQLException {
    Set<String> made =
        relations.stream()
            .filter(
                each ->
                    Set.of("table", "view", "broken view", "sequence", "function")
                        .contains(each.kind()))
            .map(Manifest.Definition::name)
            .collect(Collectors.toCollection(HashSet::new));
    made.retainAll(present("kind IN ('table', 'view', 'broken view', 'sequence', 'function')"));
    List<Manifest.Definition> rights =
        Stream.concat(
                ofSchemas.stream(),
                Stream.concat(
                        manifest.definitions().stream(),
                        OwnerlessBackup.of(manifest).owners().stream())
                    .filter(
                        each ->
                            Set.of("rights", FUNCTION_COMMENT).contains(each.kind())
                                || each.isPolicy())
                    .filter(each -> made.contains(each.name())))
            .toList();
    List<String> remarks = new DefinitionRunner(connection).runSkippingInvalid(rights);
    for (Manifest.Definition each : manifest.ofKind("broken policy")) {
      remarks.add("A policy that read a dropped table lets no row pass: " + each.sql());
    }
    return remarks;
  }

  /** Returns a remark for each view that worked when it was saved, and lacks something here. */
  private List<String> brokenViews(List<Manifest.Definition> relations) throws SQLException {
    List<Manifest.Definition> views =
        relations.stream().filter(each -> each.types() != null).toList();
    Set<String> working = views.isEmpty() ? Set.of() : present("types IS NOT NULL");
    return views.stream()
        .filter(view -> !working.contains(view.name()))
        .map(view -> "Warning: the query of this view does not work here: " + view.sql())
        .toList();
  }

  private static Set<String> stagingTables(Manifest manifest) {
    return BulkLoad.stagingTablesAmong(
        manifest.namesOf("table"), manifest.labels().stream().map(SavedLabel::label).toList());
  }

  /**
   * Returns remarks. A view whose types the backup lacks is made only if its query works, which may
   * need any other, so those are tried until no more succeed. No rollback undoes a counter, so
   * those come last, when every name is known to have been free.
   */
  private List<String> defineRelations(List<Manifest.Definition> definitions) throws SQLException {
    List<Manifest.Definition> waiting =
        new ArrayList<>(definitions.stream().filter(Restore::isUntypedView).toList());
    List<String> said =
        new DefinitionRunner(connection)
            .runSkippingInvalid(
                definitions.stream()
                    .filter(each -> !isUntypedView(each) && !isCounter(each))
                    .toList());
    while (!waiting.isEmpty()) {
      List<String> reasons = define(waiting);
      Set<String> made = present("kind IN ('table', 'view', 'broken view')");
      if (waiting.removeIf(view -> made.contains(view.name()))) {
        continue;
      }
      Optional<Manifest.Definition> stored =
          waiting.stream().filter(view -> view.kind().equals("table")).findFirst();
      if (stored.isEmpty()) {
        said.addAll(reasons);
        waiting.forEach(view -> said.add("Left out, as it no longer works: " + view.sql()));
        break;
      }
      define(List.of(asTableOfTexts(stored.get())));
      waiting.remove(stored.get());
      said.add("Made a table of texts, as it no longer works: " + stored.get().sql());
    }
    said.addAll(define(definitions.stream().filter(Restore::isCounter).toList()));
    return said;
  }

  private static boolean isCounter(Manifest.Definition definition) {
    return definition.kind().equals("counter");
  }

  private static boolean isUntypedView(Manifest.Definition definition) {
    return definition.types() == null
        && Set.of("table", "view", "broken view").contains(definition.kind())
        && !definition.isPlainTable();
  }

  /** For the rows of a materialised view, of whose columns only the names are known. */
  private static Manifest.Definition asTableOfTexts(Manifest.Definition view) {
    String name = RestoreSelection.dumped(view.name());
    String columns = view.sql().substring(view.sql().indexOf(name + " (") + name.length() + 2);
    return new Manifest.Definition(
        view.kind(),
        view.name(),
        COLUMN
            .matcher(columns)
            .results()
            .map(column -> column.group(1) + " text")
            .collect(Collectors.joining(", ", "CREATE TABLE " + name + " (", ")")));
  }

  private Set<String> present(String condition) throws SQLException {
    return Set.copyOf(
        TextResults.values(connection, "SELECT name FROM system.definitions WHERE " + condition));
  }

  /** Returns the gateway's warnings. */
  private List<String> define(List<Manifest.Definition> definitions) throws SQLException {
    return new DefinitionRunner(connection).run(definitions);
  }
}
