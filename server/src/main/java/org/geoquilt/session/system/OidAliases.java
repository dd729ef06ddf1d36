package org.geoquilt.session.system;

import com.google.common.collect.Lists;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.data.format.Quoting;
import org.geoquilt.data.type.NamedOid;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.expression.Expressions;
import org.geoquilt.expression.function.OidNames;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.expression.ir.Expr.Constant;
import org.geoquilt.metadata.version.Oids;
import org.geoquilt.sql.lexer.Lexer;
import org.geoquilt.sql.lexer.Token;
import org.geoquilt.sql.lexer.Tokens;
import org.geoquilt.sql.parser.FunctionGrammar;
import org.geoquilt.sql.tree.TableName;
import org.geoquilt.sql.tree.TypeName;

/**
 * The casts of a name or a number to {@code regclass}, {@code regtype}, {@code regnamespace} and
 * {@code regproc}.
 */
record OidAliases(SystemCatalog database) {
  /** An object, the name that it prints, and the usual ways to write that. */
  private record Known(long oid, String name, List<String> spellings) {}

  Expr regclass(Expr given) {
    return cast(given, Type.REGCLASS, relations(), this::requireRelation);
  }

  /** NULL for a name that is no relation's. */
  Expr toRegclass(Expr given) {
    Expr name = Expressions.coerce(given, Type.TEXT);
    Expr oid =
        name instanceof Constant(String text, Type _)
            ? new Constant(relation(text), Type.OID)
            : spelled(name, relations());
    return named(oid, Type.REGCLASS, relations());
  }

  Expr regtype(Expr given) {
    return cast(given, Type.REGTYPE, types(), this::requireType);
  }

  private long requireType(String name) {
    schemaOfType(name).map(Quoting::name).ifPresent(this::requireSchema);
    return typeName(name).resolve().oid();
  }

  private static Optional<String> schemaOfType(String text) {
    Tokens tokens = new Tokens(Lexer.tokens(text));
    Token first = tokens.next();
    return tokens.at(".") ? Optional.of(first.text()) : Optional.empty();
  }

  /** The result is NULL for a name that is no type's. */
  Expr toRegtype(Expr given) {
    Expr name = Expressions.coerce(given, Type.TEXT);
    return name instanceof Constant(String text, Type _)
            && typeName(text).exists()
            && schemaOfType(text).map(database.schemas()::containsKey).orElse(true)
        ? regtype(name)
        : named(spelled(name, types()), Type.REGTYPE, types());
  }

  private static TypeName typeName(String text) {
    return TypeName.parse(new Tokens(Lexer.tokens(text)));
  }

  private static List<Known> types() {
    return CatalogType.ALL.stream()
        .map(
            type ->
                new Known(
                    type.oid(), type.sqlName(), List.of(type.sqlName(), CatalogType.name(type))))
        .toList();
  }

  Expr regnamespace(Expr given) {
    return cast(
        given,
        Type.REGNAMESPACE,
        database.schemas().entrySet().stream()
            .map(
                each ->
                    new Known(
                        each.getValue(),
                        Quoting.nameIfNeeded(each.getKey()),
                        List.of(Quoting.nameIfNeeded(each.getKey()), Quoting.name(each.getKey()))))
            .toList(),
        this::requireSchema);
  }

  Expr regproc(Expr given) {
    List<Known> all = functions(_ -> List.of(""));
    return cast(given, Type.REGPROC, all, name -> requireFunction(name, all));
  }

  /** Returns the OID of a function that is given by that, or by its name and parameters' types. */
  Expr ofSignature(Expr given) {
    List<Known> all =
        functions(
            types ->
                Stream.of(",", ", ")
                    .map(
                        comma ->
                            types.stream()
                                .map(Type::sqlName)
                                .collect(Collectors.joining(comma, "(", ")")))
                    .toList());
    return Expressions.cast(cast(given, Type.REGPROC, all, this::requireSignature), Type.OID);
  }

  private long requireSignature(String text) {
    TableName signature = FunctionGrammar.signature(new Tokens(Lexer.tokens(text)));
    return database
        .names()
        .find(signature)
        .map(function -> Oids.shown(function.oid()))
        .orElseThrow(
            () ->
                SqlException.unsupported(
                    "the function " + text + ", which pg_proc does not list,"));
  }

  private List<Known> functions(Function<List<Type>, List<String>> endings) {
    return new PgFunctions(database)
        .names()
        .map(
            each ->
                new Known(
                    each.oid(),
                    each.shown(),
                    endings.apply(each.parameters()).stream()
                        .flatMap(end -> Stream.of(each.shown() + end, each.qualified() + end))
                        .toList()))
        .toList();
  }

  private static long requireFunction(String name, List<Known> all) {
    String spelling =
        String.join(
            ".", Lists.transform(CatalogFunctions.identifiers(name), Quoting::nameIfNeeded));
    List<Known> found = all.stream().filter(each -> each.spellings.contains(spelling)).toList();
    if (found.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION, "more than one function named \"" + name + "\"");
    } else if (found.isEmpty()) {
      // Most built-in functions have no row in pg_proc, and so no OID.
      throw SqlException.unsupported("a regproc of \"" + name + "\", which pg_proc does not list");
    }
    return found.getFirst().oid;
  }

  private static Expr cast(Expr given, Type type, List<Known> all, ToLongFunction<String> lookUp) {
    if (given instanceof Constant(String name, Type from) && !from.isNamedOid()) {
      return named(
          name.matches("\\d+|-")
              ? Expressions.cast(new Constant(name.replace('-', '0'), Type.UNKNOWN), Type.OID)
              : new Constant(lookUp.applyAsLong(name), Type.OID),
          type,
          all);
    }
    if (!given.type().isString() && given.type() != Type.UNKNOWN) {
      return named(Expressions.cast(given, Type.OID), type, all);
    }
    Expr oid =
        Expressions.let(
            Expressions.cast(given, Type.TEXT),
            name -> Expressions.call("coalesce", spelled(name, all), refusal(name, type)));
    return named(oid, type, all);
  }

  private static Expr named(Expr oid, Type type, List<Known> all) {
    List<String> names =
        all.stream().map(each -> NamedOid.of(each.oid, each.name)).sorted().toList();
    return Expressions.call(OidNames.NAME, oid, new Constant(names, type.array()));
  }

  /** NULL if there is none. An array, since a CASE over every spelling would be a large plan. */
  private static Expr spelled(Expr name, List<Known> all) {
    Map<String, Long> oids = new LinkedHashMap<>();
    all.forEach(each -> each.spellings.forEach(text -> oids.putIfAbsent(text, each.oid)));
    return Expressions.call(
        "subscript",
        new Constant(List.copyOf(oids.values()), Type.OID_ARRAY),
        Expressions.call(
            "array_position", new Constant(List.copyOf(oids.keySet()), Type.TEXT_ARRAY), name));
  }

  /** A computed name may be that of nothing, or be written in some other way. */
  private static Expr refusal(Expr name, Type type) {
    Expr what = new Constant("a " + type.sqlName() + " of the unknown name ", Type.TEXT);
    return Expressions.cast(
        Expressions.call("unsupported", Expressions.call("||", what, name)), Type.OID);
  }

  private List<Known> relations() {
    return database.classes().map(each -> known(each, database.isVisible(each))).toList();
  }

  private static Known known(PgRelation relation, boolean isVisible) {
    return new Known(
        relation.oid(), relation.sqlName(isVisible), relation.spellings(isVisible).toList());
  }

  /** Null if there is none. */
  private Long relation(String name) {
    List<String> path = CatalogFunctions.identifiers(name);
    return database
        .classes()
        .filter(each -> each.name().equals(path.getLast()))
        .filter(
            each ->
                path.size() == 1 ? database.isVisible(each) : each.isIn(path.get(path.size() - 2)))
        .map(PgRelation::oid)
        .findFirst()
        .orElse(null);
  }

  private long requireRelation(String name) {
    Long oid = relation(name);
    if (oid == null) {
      throw SqlException.noSuchTable(name);
    }
    return oid;
  }

  private long requireSchema(String name) {
    Long oid = database.schemas().get(String.join(".", CatalogFunctions.identifiers(name)));
    if (oid == null) {
      throw new SqlException(SqlState.UNDEFINED_SCHEMA, "schema \"" + name + "\" does not exist");
    }
    return oid;
  }
}
