package org.geoquilt.sql.tree;

import static java.util.Map.entry;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.sql.lexer.Tokens;

/**
 * A type as it was written.
 *
 * @param name the one in PostgreSQL's catalog, such as {@code int4} for {@code integer}
 */
public record TypeName(String name, List<String> modifiers, boolean array) {
  private static final int BITS_OF_REAL = 24;

  private static final Map<String, String> SYNONYMS =
      Map.of(
          "boolean",
          "bool",
          "smallint",
          "int2",
          "int",
          "int4",
          "integer",
          "int4",
          "bigint",
          "int8",
          "real",
          "float4",
          "dec",
          "numeric",
          "decimal",
          "numeric");

  private static final Map<String, Type> TYPES =
      Map.ofEntries(
          entry("bool", Type.BOOLEAN),
          entry("int2", Type.SMALLINT),
          entry("int4", Type.INTEGER),
          entry("int8", Type.BIGINT),
          entry("float4", Type.REAL),
          entry("float8", Type.DOUBLE),
          entry("numeric", Type.NUMERIC),
          entry("text", Type.TEXT),
          entry("varchar", Type.VARCHAR),
          entry("date", Type.DATE),
          entry("timestamp", Type.TIMESTAMP),
          entry("timestamptz", Type.TIMESTAMPTZ),
          entry("interval", Type.INTERVAL),
          entry("bytea", Type.BYTEA),
          entry("geometry", Type.GEOMETRY),
          entry("geography", Type.GEOGRAPHY),
          entry("raster", Type.RASTER),
          entry("box2d", Type.BOX2D),
          entry("json", Type.JSON),
          entry("jsonb", Type.JSONB),
          entry("uuid", Type.UUID),
          entry("xml", Type.XML),
          entry("h3index", Type.H3INDEX),
          entry("time", Type.TIME),
          entry("bpchar", Type.BPCHAR),
          entry("oid", Type.OID),
          entry("regclass", Type.REGCLASS),
          entry("regtype", Type.REGTYPE),
          entry("regnamespace", Type.REGNAMESPACE),
          entry("regproc", Type.REGPROC),
          entry("int2vector", Type.INT2VECTOR),
          entry("oidvector", Type.OIDVECTOR),
          entry("name", Type.NAME),
          entry("char", Type.CHAR));

  private static final Set<String> ONLY_IN_POSTGRESQL =
      Set.of(
          """
          timetz money bit varbit inet cidr macaddr macaddr8 point line lseg box path polygon circle
          int4range int8range numrange tsrange tstzrange daterange int4multirange int8multirange
          nummultirange tsmultirange tstzmultirange datemultirange tsvector tsquery jsonpath refcursor
          record unknown void cstring aclitem cid tid xid xid8 oidvector pg_lsn pg_snapshot
          txid_snapshot spheroid summarystats"""
              .split("\\s", -1));

  public static TypeName parse(Tokens tokens) {
    TypeName type = parseElement(tokens);
    boolean array = tokens.accept("array");
    while (tokens.accept("[")) {
      if (!tokens.at("]")) {
        tokens.count();
      }
      tokens.expect("]");
      array = true;
    }
    // The catalog names an array type after its element, as in _int4.
    return type.name.startsWith("_") && TYPES.containsKey(type.name.substring(1))
        ? new TypeName(type.name.substring(1), type.modifiers, true)
        : new TypeName(type.name, type.modifiers, array);
  }

  private static TypeName parseElement(Tokens tokens) {
    boolean oneCharacter = tokens.atAny("character", "char");
    String name = parseName(tokens);
    List<String> modifiers =
        tokens.at("(") ? tokens.bracketed(() -> tokens.list(tokens::setting)) : List.of();
    if (oneCharacter && name.equals("bpchar") && modifiers.isEmpty()) {
      return new TypeName(name, List.of("1"), false);
    }
    if (name.equals("float")) {
      boolean narrow =
          !modifiers.isEmpty()
              && modifiers.getFirst().matches("[0-9]{1,2}")
              && Integer.parseInt(modifiers.getFirst()) <= BITS_OF_REAL;
      return new TypeName(narrow ? "float4" : "float8", List.of(), false);
    }
    boolean zoned =
        name.startsWith("time")
            && !tokens.accept("without", "time", "zone")
            && tokens.accept("with", "time", "zone");
    return new TypeName(zoned ? name + "tz" : name, modifiers, false);
  }

  private static String parseName(Tokens tokens) {
    if (tokens.accept("double", "precision")) {
      return "float8";
    }
    if (tokens.acceptAny("character", "char")) {
      return tokens.accept("varying") ? "varchar" : "bpchar";
    }
    String name = tokens.dottedName().getLast();
    return SYNONYMS.getOrDefault(name, name);
  }

  /** The type that a function of this name converts to, as in {@code geography(x)}. */
  public static Optional<Type> convertedToBy(String function) {
    return Optional.ofNullable(TYPES.get(function));
  }

  /** Whether this is {@code regclass} or its like, whose values only the session can look up. */
  boolean namesCatalogObject() {
    return name.startsWith("reg") && !array;
  }

  /** Whether this is {@code box3d}, which is kept as a {@code box2d} and so can take no Z. */
  boolean isBox3d() {
    return name.equals("box3d") && !array;
  }

  /** For a column. One of {@code box3d} would drop the Z of each shape that is assigned to it. */
  public Type resolveStored() {
    if (name.equals("box3d")) {
      throw SqlException.unsupported("a column of type box3d", "Use box2d, which has no Z.");
    }
    if (resolve().lasting() != resolve()) {
      throw SqlException.unsupported("a column of type " + resolve().sqlName());
    }
    return resolve();
  }

  /** Returns the SQL for a type of any length. In SQL, "character" alone has a length of 1. */
  public static String unlimited(Type type) {
    return type.sqlName().replaceFirst("^character(?! )", "bpchar");
  }

  public boolean exists() {
    return TYPES.containsKey(name);
  }

  public Type resolve() {
    Type type = TYPES.get(name.equals("box3d") ? "box2d" : name);
    if (type != null) {
      return array ? type.array() : type;
    }
    if (ONLY_IN_POSTGRESQL.contains(name) || name.startsWith("reg") || name.startsWith("any")) {
      throw SqlException.unsupported("the type " + name + (array ? "[]" : ""));
    }
    throw new SqlException(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist");
  }
}
