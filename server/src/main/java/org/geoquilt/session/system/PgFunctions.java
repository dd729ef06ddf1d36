package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.plan.PlanBuilder;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.FunctionDefinition;
import org.geoquilt.sql.tree.TableName;

/** {@code pg_proc} and {@code pg_language}, from which pg_dump and psql learn of functions. */
record PgFunctions(SystemCatalog database) {
  private static final long INTERNAL_LANGUAGE = 12;
  private static final long SQL_LANGUAGE = 14;

  private record Reading(String role, boolean qualified) {}

  /** A dump asks for one body at a time, and each such query would plan them all. */
  private static final Cache<Namespace, Map<Reading, List<Object[]>>> BODIES =
      Caffeine.newBuilder().weakKeys().softValues().build();

  List<SystemView> views() {
    return List.of(
        new SystemView(
            Schema.PG_CATALOG,
            "pg_proc",
            """
            oid oid, proname name, pronamespace oid, proowner oid, prolang oid, prokind char=f,
            proretset bool, pronargs int2, prorettype oid, proargtypes oidvector, proacl _text,
            provolatile char, proisstrict bool, prosrc text, probin text=null, prosecdef bool=f,
            proconfig _text=null, procost float4=100, prorows float4=0, proleakproof bool=f,
            protrftypes _oid=null, proparallel char=u, prosupport regproc=0,
            provariadic oid=0, pronargdefaults int2, proargdefaults text, proargnames _text,
            proargmodes _text, proallargtypes _oid
            """,
            () ->
                Streams.concat(
                    Stream.<Object[]>of(
                        builtIn(PgTypes.POSTGIS_VERSION_OID, "postgis_version", TableName.PUBLIC)),
                    PgTypes.functions().entrySet().stream()
                        .map(each -> builtIn(each.getKey(), each.getValue(), Schema.PG_CATALOG)),
                    all().map(this::describe))),
        new SystemView(
            Schema.PG_CATALOG,
            "pg_language",
            """
            oid oid, lanname name, lanowner oid=10, lanispl bool=f, lanpltrusted bool=f,
            lanplcallfoid oid=0, laninline oid=0, lanvalidator oid=0, lanacl _text=null
            """,
            () -> Stream.of(row(INTERNAL_LANGUAGE, "internal"), row(SQL_LANGUAGE, "sql"))));
  }

  /** A function of {@code pg_proc}, as a {@code regproc} shows it and with its schema. */
  record Named(long oid, String shown, String qualified, List<Type> parameters) {}

  Stream<Named> names() {
    return Streams.concat(
        Stream.of(
            named(PgTypes.POSTGIS_VERSION_OID, TableName.PUBLIC, "postgis_version", List.of())),
        PgTypes.functions().entrySet().stream()
            .map(each -> named(each.getKey(), Schema.PG_CATALOG, each.getValue(), List.of())),
        all()
            .map(
                each ->
                    named(
                        Oids.shown(each.oid()),
                        database.namespace().schemaOf(each).name(),
                        each.bareName(),
                        FunctionDefinition.of(each).parameterTypes())));
  }

  private static Named named(long oid, String schema, String name, List<Type> parameters) {
    String bare = Quoting.nameIfNeeded(name);
    String qualified = Quoting.nameIfNeeded(schema) + "." + bare;
    return new Named(
        oid,
        List.of(Schema.PG_CATALOG, TableName.PUBLIC).contains(schema) ? bare : qualified,
        qualified,
        parameters);
  }

  Stream<UserFunction> all() {
    return database.namespace().functions().stream();
  }

  private Object[] builtIn(long oid, String name, String schema) {
    return row(
        oid,
        name,
        database.oidOfSchema(schema),
        new PrivilegeViews(database).owner(oid),
        INTERNAL_LANGUAGE,
        false,
        0,
        Type.TEXT.oid(),
        List.of(),
        null,
        "i",
        false,
        name,
        0,
        null,
        null,
        null,
        null);
  }

  private Object[] describe(UserFunction function) {
    long oid = Oids.shown(function.oid());
    FunctionDefinition definition = FunctionDefinition.of(function);
    PrivilegeViews rights = new PrivilegeViews(database);
    List<Column> all = PlanBuilder.concat(definition.parameters(), definition.outputs());
    boolean hasOutputs = !definition.outputs().isEmpty();
    return row(
        oid,
        function.bareName(),
        database.oidOfSchema(database.namespace().schemaOf(function).name()),
        rights.owner(oid),
        SQL_LANGUAGE,
        definition.returnsSet(),
        definition.parameters().size(),
        definition.resultType().oid(),
        typeOids(definition.parameters()),
        // For a function, a list of NULL would mean that everybody may call it.
        Objects.requireNonNullElse(rights.acl(oid), PrivilegeViews.ownersAcl(function)),
        definition.volatility().substring(0, 1),
        definition.strict(),
        Token.written(definition.body()),
        definition.defaults().size(),
        Strings.emptyToNull(String.join(", ", definition.defaults())),
        all.stream().allMatch(each -> each.name().isEmpty())
            ? null
            : all.stream().map(Column::name).toList(),
        hasOutputs
            ? PlanBuilder.concat(
                Collections.nCopies(definition.parameters().size(), "i"),
                Collections.nCopies(definition.outputs().size(), "t"))
            : null,
        hasOutputs ? typeOids(all) : null);
  }

  private static List<Long> typeOids(List<Column> columns) {
    return columns.stream().map(column -> (long) column.type().oid()).toList();
  }

  Stream<UserFunction> commented() {
    return all().filter(each -> !each.comment().isEmpty());
  }

  /** Returns each function's oid with the value of {@code pg_get_function_arguments}. */
  Stream<Object[]> arguments(boolean withDefaults) {
    return all()
        .map(
            each ->
                row(Oids.shown(each.oid()), arguments(FunctionDefinition.of(each), withDefaults)));
  }

  private static String arguments(FunctionDefinition definition, boolean withDefaults) {
    return Streams.mapWithIndex(
            definition.parameters().stream(),
            (parameter, at) ->
                written(List.of(parameter))
                    + definition
                        .defaultOf((int) at)
                        .filter(_ -> withDefaults)
                        .map(value -> " DEFAULT " + value)
                        .orElse(""))
        .collect(Collectors.joining(", "));
  }

  /** Returns each function's oid with the value of {@code pg_get_function_result}. */
  Stream<Object[]> results() {
    return all().map(each -> row(Oids.shown(each.oid()), result(FunctionDefinition.of(each))));
  }

  /**
   * Returns the oid of each function that has one with the value of {@code
   * pg_get_function_sqlbody}.
   */
  Stream<Object[]> boundBodies() {
    Reading reading = new Reading(database.authority().name(), database.qualifiesNames());
    Map<Reading, List<Object[]>> known =
        BODIES.get(database.namespace(), _ -> new ConcurrentHashMap<>());
    if (!known.containsKey(reading)) {
      known.put(
          reading,
          all()
              .flatMap(
                  each ->
                      database.portable().ofBody(each, reading.qualified()).stream()
                          .map(body -> row(Oids.shown(each.oid()), body)))
              .toList());
    }
    return known.get(reading).stream();
  }

  private static String result(FunctionDefinition definition) {
    if (definition.rowsOf() != null) {
      return "SETOF " + TableName.ofListed(definition.rowsOf().listed()).sql();
    }
    String columns = written(definition.results());
    return definition.results().stream().anyMatch(column -> !column.name().isEmpty())
        ? "TABLE(" + columns + ")"
        : (definition.returnsSet() ? "SETOF " : "") + columns;
  }

  private static String written(List<Column> columns) {
    return columns.stream()
        .map(
            column ->
                (column.name().isEmpty() ? "" : Quoting.nameIfNeeded(column.name()) + " ")
                    + (PgTypes.isOfExtension(column.type()) ? TableName.PUBLIC + "." : "")
                    + column.type().sqlName())
        .collect(Collectors.joining(", "));
  }
}
