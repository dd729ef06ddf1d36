package org.geoquilt.session.system;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.catalog.CatalogObject;
import org.geoquilt.catalog.Grant;
import org.geoquilt.catalog.ObjectClass;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Role;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.sql.planner.RowIdColumn;
import org.geoquilt.sql.translator.Placeholders;

/**
 * The functions that tell what a role may do. Each becomes a lookup in arrays of all the objects
 * for which it has an answer, or a constant.
 */
record PrivilegeFunctions(SystemCatalog database, List<Expr> arguments) {
  private static final String GRANT_OPTION = " with grant option";

  /** Tools ask about PostgreSQL's predefined roles. Here only administrators have their rights. */
  private static final Set<String> ROLES_OF_POSTGRESQL =
      Set.of(
          "pg_checkpoint",
          "pg_database_owner",
          "pg_execute_server_program",
          "pg_monitor",
          "pg_read_all_data",
          "pg_read_all_settings",
          "pg_read_all_stats",
          "pg_read_server_files",
          "pg_signal_backend",
          "pg_stat_scan_tables",
          "pg_write_all_data",
          "pg_write_server_files");

  /** One of the privileges that a call asks about. It is enough to have any of them. */
  private record Question(Privilege privilege, boolean toGrant) {}

  /** Returns null if there is no such function. */
  Expr call(String function) {
    return switch (function) {
      case "has_database_privilege" -> forRole(2, this::onDatabase);
      case "has_schema_privilege" -> forRole(2, this::onSchema);
      case "has_table_privilege" ->
          forRole(2, role -> onRelation(role, ObjectClass.TABLE.privileges(), Grant.WHOLE));
      case "has_sequence_privilege" ->
          forRole(2, role -> onRelation(role, ObjectClass.SEQUENCE.privileges(), Grant.WHOLE));
      case "has_any_column_privilege" ->
          forRole(2, role -> onRelation(role, Privilege.OF_COLUMNS, Authority.ANY_COLUMN));
      case "has_column_privilege" -> forRole(3, this::onColumn);
      case "has_function_privilege" -> forRole(2, this::onFunction);
      case "pg_has_role" -> forRole(2, this::onRole);
      case "row_security_active" ->
          forRelation(
              fromEnd(1),
              relation ->
                  database
                      .object(relation.oid())
                      .filter(database.authority()::isSubjectToPolicies)
                      .isPresent());
      case "pg_get_userbyid" ->
          lookUp(Expressions.cast(fromEnd(1), Type.OID), database.roleViews().names(), Type.NAME);
      default -> null;
    };
  }

  private Expr fromEnd(int place) {
    if (place > arguments.size()) {
      throw wrongCount();
    }
    return arguments.get(arguments.size() - place);
  }

  private static SqlException wrongCount() {
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION, "wrong number of arguments for the function");
  }

  /**
   * Answers for the role that comes before so many other arguments, or else for the current one.
   */
  private Expr forRole(int others, Function<Authority, Expr> answer) {
    if (arguments.size() != others && arguments.size() != others + 1) {
      throw wrongCount();
    } else if (Placeholders.occurIn(arguments.getLast())) {
      // An untyped parameter is a name here, and so stays a text.
      return Placeholders.ofCall(Type.BOOLEAN, arguments);
    } else if (arguments.size() == others) {
      return answer.apply(database.authority());
    }
    Expr given = arguments.getFirst();
    if (given instanceof Expr.Constant(String name, Type _) && name.equals(Grant.PUBLIC)) {
      return answer.apply(new Authority(name, Set.of(name), false));
    }
    List<Expr> branches = new ArrayList<>();
    Expr key = nameOrOid(given);
    rolesFor(key)
        .forEach(
            (value, name) -> {
              branches.add(Expressions.call("=", key, new Expr.Constant(value, key.type())));
              branches.add(answer.apply(database.roles().authorityOf(name)));
            });
    return branches.isEmpty()
        ? new Expr.Constant(null, Type.BOOLEAN)
        : Expressions.call("case", branches);
  }

  private static Expr nameOrOid(Expr given) {
    return Expressions.cast(
        given, given.type() == Type.OID || given.type().isInteger() ? Type.OID : Type.TEXT);
  }

  /** Returns the names of the roles that a name or an OID may mean, by that value. */
  private Map<Object, String> rolesFor(Expr key) {
    if (key instanceof Expr.Constant(String name, Type _)) {
      database.roles().checkExists(name);
      return Map.of(name, name);
    }
    Map<Object, String> roles = new LinkedHashMap<>();
    database
        .roleViews()
        .names()
        .forEach((oid, name) -> roles.put(key.type() == Type.OID ? oid : name, name));
    return roles;
  }

  private Expr onRole(Authority member) {
    List<String> kinds = words();
    Expr key = nameOrOid(fromEnd(2));
    if (key instanceof Expr.Constant(String name, Type _) && ROLES_OF_POSTGRESQL.contains(name)) {
      return new Expr.Constant(SystemView.box(member.holds(Role.ADMINISTRATOR)), Type.BOOLEAN);
    }
    return lookUp(
        key,
        Maps.transformValues(
            rolesFor(key),
            role ->
                kinds.stream()
                    .anyMatch(
                        kind ->
                            switch (kind) {
                              case "usage" -> member.hasPrivilegesOf(role);
                              case "member" -> database.roles().canBecome(member.name(), role);
                              case "usage with admin option", "member with admin option" ->
                                  member.holds(Role.ADMINISTRATOR);
                              default -> throw unrecognized(kind);
                            })),
        Type.BOOLEAN);
  }

  private Expr onDatabase(Authority role) {
    boolean held =
        words().stream()
            .anyMatch(
                word ->
                    switch (word.replace(GRANT_OPTION, "")) {
                      case "connect", "temp", "temporary" ->
                          !word.endsWith(GRANT_OPTION) || role.holds(Role.ADMINISTRATOR);
                      case "create" ->
                          role.holds(
                              word.endsWith(GRANT_OPTION) ? Role.ADMINISTRATOR : Role.LOADER);
                      default -> throw unrecognized(word);
                    });
    return new Expr.Constant(SystemView.box(held), Type.BOOLEAN);
  }

  private Expr onSchema(Authority role) {
    List<Question> questions = questions(ObjectClass.SCHEMA.privileges());
    Expr key = nameOrOid(fromEnd(2));
    Map<String, Long> schemas = database.schemas();
    if (key instanceof Expr.Constant(String name, Type _) && !schemas.containsKey(name)) {
      throw Schema.missing(name);
    }
    Map<Object, Boolean> answers = new LinkedHashMap<>();
    schemas.forEach(
        (name, oid) ->
            answers.put(
                key.type() == Type.OID ? oid : name, has(role, questions, oid, name, Grant.WHOLE)));
    return lookUp(key, answers, Type.BOOLEAN);
  }

  private Expr onFunction(Authority role) {
    List<Question> questions = questions(ObjectClass.FUNCTION.privileges());
    Map<Long, Boolean> answers = new LinkedHashMap<>();
    new PgFunctions(database)
        .names()
        .forEach(
            each ->
                answers.put(
                    each.oid(), has(role, questions, each.oid(), Schema.PG_CATALOG, Grant.WHOLE)));
    return lookUp(new OidAliases(database).ofSignature(fromEnd(2)), answers, Type.BOOLEAN);
  }

  private Expr onRelation(Authority role, List<Privilege> possible, int column) {
    List<Question> questions = questions(possible);
    return forRelation(
        fromEnd(2), relation -> has(role, questions, relation.oid(), relation.schema(), column));
  }

  private Expr forRelation(Expr given, Predicate<PgRelation> answer) {
    Expr oid = oidOf(given);
    Map<Long, Boolean> answers = new LinkedHashMap<>();
    candidates(oid).forEach(relation -> answers.put(relation.oid(), answer.test(relation)));
    return lookUp(oid, answers, Type.BOOLEAN);
  }

  private Expr oidOf(Expr relation) {
    return Expressions.cast(new OidAliases(database).regclass(relation), Type.OID);
  }

  private Stream<PgRelation> candidates(Expr oid) {
    return database
        .classes()
        .filter(
            each -> !(oid instanceof Expr.Constant(Long wanted, Type _)) || each.oid() == wanted);
  }

  private Expr onColumn(Authority role) {
    List<Question> questions = questions(Privilege.OF_COLUMNS);
    Expr oid = oidOf(fromEnd(3));
    Expr column = fromEnd(2);
    Map<String, Boolean> answers = new LinkedHashMap<>();
    for (PgRelation relation : candidates(oid).toList()) {
      if (oid instanceof Expr.Constant) {
        checkNamesColumn(column, relation);
      }
      for (String rowId : List.of("oid", RowIdColumn.CTID)) {
        answers.put(
            relation.oid() + " " + rowId,
            has(role, questions, relation.oid(), relation.schema(), Grant.WHOLE));
      }
      relation
          .attributes()
          .forEach(
              each -> {
                int id =
                    database.object(relation.oid()).orElse(null) instanceof Table table
                        ? table.columnId(each.column().name())
                        : Grant.WHOLE;
                answers.put(
                    relation.oid()
                        + " "
                        + (column.type().isInteger() ? each.number() : each.column().name()),
                    has(role, questions, relation.oid(), relation.schema(), id));
              });
    }
    Expr prefix =
        Expressions.call("||", Expressions.cast(oid, Type.TEXT), new Expr.Constant(" ", Type.TEXT));
    return lookUp(
        Expressions.call("||", prefix, Expressions.cast(column, Type.TEXT)), answers, Type.BOOLEAN);
  }

  private static void checkNamesColumn(Expr column, PgRelation relation) {
    if (column instanceof Expr.Constant(String name, Type _)
        && !name.equals("oid")
        && !name.equals(RowIdColumn.CTID)) {
      Column.positions(relation.columns(), List.of(name));
    }
  }

  /** All may read what is built in, except that the schema system is for readers. */
  private boolean has(
      Authority role, List<Question> questions, long oid, String schema, int column) {
    Optional<CatalogObject> object = database.object(oid);
    return questions.stream()
        .anyMatch(
            question ->
                object.isPresent()
                    ? question.toGrant
                        ? role.grantorOf(question.privilege, object.get(), column).isPresent()
                        : role.has(question.privilege, object.get(), column)
                    : role.holds(Role.ADMINISTRATOR)
                        || (!question.toGrant
                            && Set.of(Privilege.SELECT, Privilege.USAGE, Privilege.EXECUTE)
                                .contains(question.privilege)
                            && (!schema.equals("system") || role.holds(Role.READER))));
  }

  private List<Question> questions(List<Privilege> possible) {
    return words().stream()
        .map(
            word ->
                possible.stream()
                    .filter(
                        privilege ->
                            Ascii.equalsIgnoreCase(
                                privilege.name(), word.replace(GRANT_OPTION, "")))
                    .map(privilege -> new Question(privilege, word.endsWith(GRANT_OPTION)))
                    .findAny()
                    .orElseThrow(() -> unrecognized(word)))
        .toList();
  }

  private List<String> words() {
    if (arguments.getLast() instanceof Expr.Constant(String text, Type _)) {
      return Splitter.on(',').trimResults().splitToList(Ascii.toLowerCase(text));
    }
    throw SqlException.unsupported("naming a privilege by anything but a constant");
  }

  private static SqlException unrecognized(String word) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"" + word + "\"");
  }

  /** Returns the answer for the key, or NULL if there is none. */
  private static Expr lookUp(Expr key, Map<?, ?> answers, Type result) {
    Type held = result == Type.NAME ? Type.TEXT : result;
    Expr position =
        Expressions.call(
            "array_position",
            new Expr.Constant(List.copyOf(answers.keySet()), key.type().array()),
            key);
    return Expressions.cast(
        Expressions.call(
            "subscript",
            new Expr.Constant(
                answers.values().stream().map(SystemView::box).toList(), held.array()),
            position),
        result);
  }
}
