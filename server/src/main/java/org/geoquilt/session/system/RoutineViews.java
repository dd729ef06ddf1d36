package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.UserFunction;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.parser.FunctionDefinition;

/** The SQL standard's views of the functions in SQL that the current role owns or may call. */
record RoutineViews(SystemCatalog database) {
  private static final String OF_ROUTINE =
      """
      specific_catalog name, specific_schema name, specific_name name, data_type varchar,
      """;

  List<SystemView> views() {
    return List.of(
        new SystemView(
            InformationSchema.SCHEMA,
            "routines",
            OF_ROUTINE
                + """
                type_udt_schema name, type_udt_name name, routine_catalog name, routine_schema name,
                routine_name name, routine_type varchar=FUNCTION, routine_body varchar=SQL,
                routine_definition varchar, external_language varchar=SQL,
                is_deterministic varchar, is_null_call varchar, security_type varchar=INVOKER
                """,
            () -> shown().map(this::routine)),
        new SystemView(
            InformationSchema.SCHEMA,
            "parameters",
            OF_ROUTINE
                + """
                udt_schema name, udt_name name, ordinal_position int4, parameter_mode varchar,
                parameter_name name, parameter_default varchar
                """,
            () -> shown().flatMap(this::parameters)));
  }

  private Stream<UserFunction> shown() {
    return new PgFunctions(database)
        .all()
        .filter(
            each ->
                database.authority().owns(each)
                    || database.authority().has(Privilege.EXECUTE, each));
  }

  private Object[] routine(UserFunction function) {
    FunctionDefinition definition = FunctionDefinition.of(function);
    return ofRoutine(
        function,
        definition.resultType(),
        database.name(),
        schemaOf(function),
        function.bareName(),
        database.authority().owns(function) ? Token.written(definition.body()) : null,
        definition.volatility().equals("immutable") ? "YES" : "NO",
        definition.strict() ? "YES" : "NO");
  }

  /** The columns of RETURNS TABLE count as parameters. */
  private Stream<Object[]> parameters(UserFunction function) {
    FunctionDefinition definition = FunctionDefinition.of(function);
    return Streams.mapWithIndex(
        Stream.concat(definition.parameters().stream(), definition.outputs().stream()),
        (parameter, at) ->
            ofRoutine(
                function,
                parameter.type(),
                at + 1,
                at < definition.parameters().size() ? "IN" : "OUT",
                Strings.emptyToNull(parameter.name()),
                definition
                    .defaultOf((int) at)
                    .filter(_ -> database.authority().owns(function))
                    .orElse(null)));
  }

  private Object[] ofRoutine(UserFunction function, Type type, Object... more) {
    Object[] first =
        row(
            database.name(),
            schemaOf(function),
            function.bareName() + "_" + Oids.shown(function.oid()),
            InformationSchema.dataType(type),
            PgTypes.schemaOf(type),
            CatalogType.name(type));
    return Stream.concat(Stream.of(first), Stream.of(more)).toArray();
  }

  private String schemaOf(UserFunction function) {
    return database.namespace().schemaOf(function).name();
  }
}
