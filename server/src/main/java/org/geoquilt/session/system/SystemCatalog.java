package org.geoquilt.session.system;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Relation;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.error.SqlException;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.metadata.SequenceCounters;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.security.RoleGraph;
import org.geoquilt.session.state.GatewayServices;
import org.geoquilt.sql.planner.NameResolver;
import org.geoquilt.sql.planner.PortableText;
import org.geoquilt.sql.planner.SequenceLiterals;
import org.geoquilt.sql.planner.VirtualTable;
import org.geoquilt.sql.tree.TableName;

/**
 * The system catalogs as one statement sees them. They list themselves too. The snapshot is asked
 * for only when rows need it.
 */
public final class SystemCatalog {
  private static final Map<String, Long> SCHEMAS =
      Map.of("pg_catalog", 11L, "public", 2200L, "information_schema", 13_000L, "system", 13_001L);

  private static final long FIRST_VIEW_OID = 17_000;

  private final String name;
  private final Supplier<Authority> authority;
  private final Supplier<RoleGraph> roles;
  private final Supplier<Map<Long, CatalogObject>> objects = Suppliers.memoize(this::listObjects);
  private final Supplier<Snapshot> snapshot;
  private final GatewayServices services;
  private final NameResolver names;
  private final Supplier<List<SystemView>> allViews;
  private List<PgRelation> tablesAsDefined;

  /** The session adds the views that only it can fill. */
  public SystemCatalog(
      String name,
      Supplier<Authority> authority,
      Supplier<RoleGraph> roles,
      Supplier<Snapshot> snapshot,
      GatewayServices services,
      NameResolver names,
      List<SystemView> ownViews) {
    this.name = name;
    this.authority = authority;
    this.roles = Suppliers.memoize(roles::get);
    this.snapshot = snapshot;
    this.services = services;
    this.names = names;
    this.allViews = Suppliers.memoize(() -> listViews(services.catalog().sequences(), ownViews));
  }

  private List<SystemView> listViews(SequenceCounters counters, List<SystemView> ownViews) {
    List<SystemView> views = new ArrayList<>(ownViews);
    views.addAll(new PgCatalog(this).views());
    views.addAll(new PgConstraints(this).views());
    views.addAll(new PgIndexes(this).views());
    views.addAll(new PgSequences(this, counters).views());
    views.addAll(new PgTypes(this).views());
    views.addAll(new PgFunctions(this).views());
    views.addAll(new RoutineViews(this).views());
    views.addAll(new PgViews(this).views());
    views.add(new PgDependencies(this).view());
    views.addAll(EmptyCatalogs.VIEWS);
    views.addAll(new InformationSchema(this).views());
    views.addAll(new PostgisViews(this).views());
    views.addAll(roleViews().views());
    views.addAll(new PrivilegeViews(this).views());
    views.forEach(view -> Preconditions.checkState(mayHave(view.schema(), view.name())));
    return views;
  }

  /**
   * Every table's name is looked for in pg_catalog first, which must not cost listing the views.
   */
  private static boolean mayHave(String schema, String view) {
    return !schema.equals(Schema.PG_CATALOG) || view.startsWith("pg_");
  }

  public Optional<VirtualTable> view(String schema, String view) {
    if (!mayHave(schema, view)) {
      return Optional.empty();
    }
    return allViews.get().stream()
        .filter(each -> each.name().equals(view) && each.schema().equals(schema))
        .findAny()
        .map(SystemView::table);
  }

  /** A function that reads the catalog, if there is one of this name. */
  public Optional<Expr> call(String function, List<Expr> arguments) {
    return Optional.ofNullable(new CatalogFunctions(this, arguments).call(function));
  }

  String name() {
    return name;
  }

  NameResolver names() {
    return names;
  }

  GatewayServices services() {
    return services;
  }

  /** Returns that of the statement's role. */
  Authority authority() {
    return authority.get();
  }

  /** Whether the statement reads the present, and today's rights let it read all of the table. */
  boolean isReadableNow(Table table) {
    try {
      return names.environment().past().isEmpty()
          && names.environment().rights().canReadAll(table, namespace());
    } catch (SqlException droppedSince) {
      if (!droppedSince.blamesStatement()) {
        throw droppedSince;
      }
      return false;
    }
  }

  RoleGraph roles() {
    return roles.get();
  }

  RoleViews roleViews() {
    return new RoleViews(() -> roles().accounts());
  }

  Namespace namespace() {
    return snapshot.get().namespace();
  }

  /** Returns the stored schema or relation that is listed under this OID. */
  Optional<CatalogObject> object(long shownOid) {
    return Optional.ofNullable(objects.get().get(shownOid));
  }

  private Map<Long, CatalogObject> listObjects() {
    Map<Long, CatalogObject> all = new HashMap<>();
    namespace().schemas().forEach(schema -> all.put(oidOfSchema(schema.name()), schema));
    namespace().relations().forEach(relation -> all.put(Oids.shown(relation.oid()), relation));
    return all;
  }

  /** Whether the statement's role passes a test on a relation. It always does on a system view. */
  boolean allows(PgRelation relation, BiPredicate<Authority, CatalogObject> test) {
    return object(relation.oid()).map(stored -> test.test(authority(), stored)).orElse(true);
  }

  /** Whether the statement's role may know how many rows a relation has. */
  boolean mayCount(CatalogObject relation) {
    Authority role = authority();
    return role.has(Privilege.SELECT, relation, Authority.ANY_COLUMN)
        && !role.isSubjectToPolicies(relation);
  }

  /** The OID of each schema, but for the temporary ones of other sessions. */
  Map<String, Long> schemas() {
    Map<String, Long> schemas = new TreeMap<>(SCHEMAS);
    for (Schema schema : snapshot.get().namespace().schemas()) {
      if (!names.isOfOtherSession(schema)) {
        schemas.putIfAbsent(schema.name(), Oids.shown(schema.oid()));
      }
    }
    return schemas;
  }

  long oidOfSchema(String schema) {
    return SCHEMAS.containsKey(schema)
        ? SCHEMAS.get(schema)
        : Oids.shown(snapshot.get().namespace().schema(schema).orElseThrow().oid());
  }

  /** Whether its name finds it without a schema. */
  boolean isVisible(PgRelation relation) {
    return relation.schema().equals(Schema.PG_CATALOG)
        || names.isVisible(relation.schema(), relation.name());
  }

  List<PgRelation> relations() {
    List<PgRelation> relations = new ArrayList<>();
    for (SystemView view : allViews.get()) {
      long oid = CatalogOids.BY_NAME.getOrDefault(view.name(), FIRST_VIEW_OID + relations.size());
      relations.add(
          new PgRelation(oid, view.schema(), view.name(), "v", view.columns(), -1, List.of()));
    }
    List<PgRelation> tables = tables();
    if (tables.stream().anyMatch(PostgisViews::isListOfSystems)) {
      relations.removeIf(PostgisViews::isListOfSystems);
    }
    relations.addAll(tables);
    return relations;
  }

  /** The tables and views, with their indexes and sequences. */
  Stream<PgRelation> classes() {
    return Streams.concat(
        relations().stream(),
        new PgIndexes(this).all().map(PgIndexes.Listed::relation),
        sequenceRelations());
  }

  PortableText portable() {
    return new PortableText(names.environment());
  }

  /** As in PostgreSQL, a definition names the schema of whatever the search path would not find. */
  boolean qualifiesNames() {
    return !names.currentSchemas(false).contains(TableName.PUBLIC);
  }

  /** Returns the {@link #tables}, with their rules as this session would have to write them. */
  List<PgRelation> tablesAsDefined() {
    if (tablesAsDefined == null) {
      // A rule may itself read the catalogs while it is being qualified.
      tablesAsDefined = tables();
      if (qualifiesNames()) {
        tablesAsDefined =
            tablesAsDefined.stream().map(table -> table.qualified(portable())).toList();
      }
    }
    return tablesAsDefined;
  }

  Table stored(PgRelation table) {
    return (Table) object(table.oid()).orElseThrow();
  }

  /** The stored tables and views, but for the temporary ones of other sessions. */
  List<PgRelation> tables() {
    Namespace namespace = snapshot.get().namespace();
    return namespace.tables().stream()
        .filter(table -> !names.isOfOtherSession(namespace.schemaOf(table)))
        .map(table -> PgRelation.of(withDefaultsShown(table, namespace), schemaOf(table)))
        .toList();
  }

  /** PostgreSQL shows no default for an identity, and any other with the names of its sequences. */
  private Table withDefaultsShown(Table table, Namespace namespace) {
    List<TableRule> rules = new ArrayList<>();
    for (TableRule stored : table.rules()) {
      TableRule rule = RuleConstants.shown(stored, namespace, names::sqlName);
      if (!(rule instanceof TableRule.Default value)) {
        rules.add(rule);
      } else if (!table.isIdentity(value.column())) {
        rules.add(
            new TableRule.Default(
                value.column(), SequenceLiterals.shown(value, namespace, names::sqlName)));
      }
    }
    return table.withRules(rules);
  }

  String schemaOf(Relation relation) {
    return snapshot.get().namespace().schemaOf(relation).name();
  }

  /** The sequences, but for the temporary ones of other sessions. */
  List<Sequence> sequences() {
    Namespace namespace = snapshot.get().namespace();
    return namespace.sequences().stream()
        .filter(each -> !names.isOfOtherSession(namespace.schemaOf(each)))
        .toList();
  }

  Stream<PgRelation> sequenceRelations() {
    return sequences().stream().map(each -> PgRelation.of(each, schemaOf(each)));
  }

  /** A sequence with the column that owns it. */
  record OwnedSequence(Sequence sequence, Table table, Column column) {}

  Stream<OwnedSequence> ownedSequences() {
    Namespace namespace = snapshot.get().namespace();
    return sequences().stream()
        .flatMap(
            sequence ->
                sequence.ownedBy().stream()
                    .map(
                        owner -> {
                          Table table = namespace.table(owner.table()).orElseThrow();
                          return new OwnedSequence(
                              sequence, table, table.column(owner.column()).orElseThrow());
                        }));
  }

  /** The options of an identity column's sequence. */
  Optional<SequenceOptions> identityOf(PgRelation.Attribute attribute) {
    Namespace namespace = snapshot.get().namespace();
    if (!attribute.column().serial()) {
      return Optional.empty();
    }
    return namespace
        .schema(attribute.relation().schema())
        .flatMap(schema -> namespace.relation(schema.oid(), attribute.relation().name()))
        .flatMap(relation -> namespace.table(relation.oid()))
        .filter(table -> table.isIdentity(attribute.column().name()))
        .flatMap(table -> table.sequenceOf(attribute.column()))
        .flatMap(namespace::sequence)
        .map(Sequence::options);
  }

  /** The columns of the stored tables. */
  Stream<PgRelation.Attribute> storedAttributes() {
    return tables().stream().flatMap(PgRelation::attributes);
  }

  Stream<PgRelation.Attribute> attributes() {
    return classes().flatMap(PgRelation::attributes);
  }
}
