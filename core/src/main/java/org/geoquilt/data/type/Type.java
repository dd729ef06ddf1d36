package org.geoquilt.data.type;

import java.util.Arrays;
import java.util.Optional;
import org.geoquilt.error.SqlException;

/** A PostgreSQL type. Each constant says how one of its values is held in Java. */
public enum Type {
  /** A Long: 0 or 1. */
  BOOLEAN("boolean", Storage.LONG),
  SMALLINT("smallint", Storage.LONG),
  INTEGER("integer", Storage.LONG),
  BIGINT("bigint", Storage.LONG),
  /** A Double that is exactly a float. */
  REAL("real", Storage.DOUBLE),
  DOUBLE("double precision", Storage.DOUBLE),
  /** A BigDecimal, whose scale is the scale to display. */
  NUMERIC("numeric", Storage.OBJECT),
  /** A String. */
  TEXT("text", Storage.OBJECT),
  VARCHAR("character varying", Storage.OBJECT),
  /** A String with its padding, which a cast to another kind of string removes. */
  BPCHAR("character", Storage.OBJECT),
  /** Days since 1970-01-01. */
  DATE("date", Storage.LONG),
  /** Microseconds since 1970-01-01 00:00. */
  TIMESTAMP("timestamp without time zone", Storage.LONG),
  /** Microseconds since 1970-01-01 00:00 UTC. */
  TIMESTAMPTZ("timestamp with time zone", Storage.LONG),
  /** Microseconds since midnight. */
  TIME("time without time zone", Storage.LONG),
  /** An {@link Interval}. */
  INTERVAL("interval", Storage.OBJECT),
  /** A byte array. */
  BYTEA("bytea", Storage.OBJECT),
  /** A JTS Geometry that carries its SRID. */
  GEOMETRY("geometry", Storage.OBJECT),
  GEOGRAPHY("geography", Storage.OBJECT),
  /** A byte array, as {@code RasterWkb} has checked it. */
  RASTER("raster", Storage.OBJECT),
  /** A {@code Box} that is not empty. */
  BOX2D("box2d", Storage.OBJECT),
  /** A String. */
  JSON("json", Storage.OBJECT),
  /** A String in the form that {@code Json.normalised} gives. */
  JSONB("jsonb", Storage.OBJECT),
  /** A String, as it was given. */
  XML("xml", Storage.OBJECT),
  /** A String in lower case, with hyphens. */
  UUID("uuid", Storage.OBJECT),
  /** A cell of the H3 grid, as a Long. Its text is hexadecimal. */
  H3INDEX("h3index", Storage.LONG),
  /** A List, as {@link RowValue} describes. No table stores one. */
  RECORD("record", Storage.OBJECT),
  /** An unsigned 32-bit number. This and the next two serve PostgreSQL's catalog views. */
  OID("oid", Storage.LONG),
  /** A String. */
  NAME("name", Storage.OBJECT),
  /** A String of at most one character. */
  CHAR("\"char\"", Storage.OBJECT),
  /** A String, as {@link NamedOid} describes. So are the next three. */
  REGCLASS("regclass", Storage.OBJECT),
  REGTYPE("regtype", Storage.OBJECT),
  REGNAMESPACE("regnamespace", Storage.OBJECT),
  REGPROC("regproc", Storage.OBJECT),
  /** A List of boxed elements, which may be null. Arrays have one dimension and start at 1. */
  SMALLINT_ARRAY(SMALLINT),
  INTEGER_ARRAY(INTEGER),
  BIGINT_ARRAY(BIGINT),
  DOUBLE_ARRAY(DOUBLE),
  NUMERIC_ARRAY(NUMERIC),
  TEXT_ARRAY(TEXT),
  OID_ARRAY(OID),
  GEOMETRY_ARRAY(GEOMETRY),
  BOOLEAN_ARRAY(BOOLEAN),
  REAL_ARRAY(REAL),
  DATE_ARRAY(DATE),
  TIME_ARRAY(TIME),
  TIMESTAMP_ARRAY(TIMESTAMP),
  TIMESTAMPTZ_ARRAY(TIMESTAMPTZ),
  INTERVAL_ARRAY(INTERVAL),
  JSON_ARRAY(JSON),
  JSONB_ARRAY(JSONB),
  UUID_ARRAY(UUID),
  H3INDEX_ARRAY(H3INDEX),
  RECORD_ARRAY(RECORD),
  GEOGRAPHY_ARRAY(GEOGRAPHY),
  VARCHAR_ARRAY(VARCHAR),
  BPCHAR_ARRAY(BPCHAR),
  NAME_ARRAY(NAME),
  REGCLASS_ARRAY(REGCLASS),
  REGTYPE_ARRAY(REGTYPE),
  REGNAMESPACE_ARRAY(REGNAMESPACE),
  REGPROC_ARRAY(REGPROC),
  /** The type of {@code pg_index.indkey}: a {@code smallint[]} that starts at 0. */
  INT2VECTOR("int2vector", SMALLINT),
  /** The type of {@code pg_proc.proargtypes}: an {@code oid[]} that starts at 0. */
  OIDVECTOR("oidvector", OID),
  /**
   * An array of two dimensions, as {@code array_agg} makes it of arrays: a List of its rows, which
   * are equally long. Clients take it for an array. The functions of arrays do not, and no table
   * stores one. So are the next three.
   */
  TEXT_MATRIX("text[][]", Storage.OBJECT),
  NAME_MATRIX("name[][]", Storage.OBJECT),
  INTEGER_MATRIX("integer[][]", Storage.OBJECT),
  DOUBLE_MATRIX("double precision[][]", Storage.OBJECT),

  /** A String or NULL literal whose type its context has yet to decide. */
  UNKNOWN("unknown", Storage.OBJECT);

  /** Which kind of {@code Vector} holds the values when they are flat. */
  public enum Storage {
    LONG,
    DOUBLE,
    OBJECT
  }

  private final String sqlName;
  private final Storage storage;
  private final Type element;

  Type(String sqlName, Storage storage) {
    this.sqlName = sqlName;
    this.storage = storage;
    this.element = null;
  }

  Type(Type element) {
    this(element.sqlName + "[]", element);
  }

  Type(String sqlName, Type element) {
    this.sqlName = sqlName;
    this.storage = Storage.OBJECT;
    this.element = element;
  }

  public String sqlName() {
    return sqlName;
  }

  public Storage storage() {
    return storage;
  }

  /** The type of an array's elements; null if this is no array. */
  public Type element() {
    return element;
  }

  /** The type of an array of this. The type "char" shares that of text. */
  public Type array() {
    for (Type type : values()) {
      if (type.element == (this == CHAR ? TEXT : this)) {
        return type;
      }
    }
    throw SqlException.unsupported("an array of " + sqlName);
  }

  /** Returns whether this is one of the catalogs' arrays that start at 0. */
  public boolean isVector() {
    return this == INT2VECTOR || this == OIDVECTOR;
  }

  public boolean isMatrix() {
    return shown() != this;
  }

  /** Returns the type as PostgreSQL knows it, which for a matrix is that of its rows. */
  public Type shown() {
    return switch (this) {
      case TEXT_MATRIX -> TEXT_ARRAY;
      case NAME_MATRIX -> NAME_ARRAY;
      case INTEGER_MATRIX -> INTEGER_ARRAY;
      case DOUBLE_MATRIX -> DOUBLE_ARRAY;
      default -> this;
    };
  }

  /** Returns the type of what the List of an array or a matrix holds. */
  public Type member() {
    return isMatrix() ? shown() : element;
  }

  /** Returns the type of what {@code array_agg} makes of such values. */
  public Type aggregated() {
    return Arrays.stream(values())
        .filter(type -> type.isMatrix() && type.shown() == this)
        .findAny()
        .orElseGet(this::array);
  }

  public static Optional<Type> withOid(int oid) {
    return Arrays.stream(values()).filter(type -> type.oid() == oid).findAny();
  }

  /**
   * The number by which PostgreSQL's protocol knows the type. PostGIS's were ours to choose. The
   * catalog and segments store it, so it never changes.
   */
  public int oid() {
    return switch (this) {
      case BOOLEAN -> 16;
      case BYTEA -> 17;
      case CHAR -> 18;
      case NAME -> 19;
      case BIGINT -> 20;
      case SMALLINT -> 21;
      case INT2VECTOR -> 22;
      case INTEGER -> 23;
      case TEXT -> 25;
      case OID -> 26;
      case JSON -> 114;
      case XML -> 142;
      case REAL -> 700;
      case DOUBLE -> 701;
      case UNKNOWN -> 705;
      case SMALLINT_ARRAY -> 1005;
      case NAME_ARRAY -> 1003;
      case INTEGER_ARRAY -> 1007;
      case TEXT_ARRAY -> 1009;
      case BPCHAR_ARRAY -> 1014;
      case VARCHAR_ARRAY -> 1015;
      case BIGINT_ARRAY -> 1016;
      case DOUBLE_ARRAY -> 1022;
      case OID_ARRAY -> 1028;
      case VARCHAR -> 1043;
      case DATE -> 1082;
      case TIMESTAMP -> 1114;
      case TIMESTAMPTZ -> 1184;
      case INTERVAL -> 1186;
      case NUMERIC_ARRAY -> 1231;
      case NUMERIC -> 1700;
      case GEOMETRY -> 16400;
      case GEOMETRY_ARRAY -> 16401;
      case GEOGRAPHY -> 16402;
      case BOX2D -> 16403;
      case BPCHAR -> 1042;
      case TIME -> 1083;
      case RECORD -> 2249;
      case UUID -> 2950;
      case JSONB -> 3802;
      case BOOLEAN_ARRAY -> 1000;
      case REAL_ARRAY -> 1021;
      case DATE_ARRAY -> 1182;
      case TIME_ARRAY -> 1183;
      case TIMESTAMP_ARRAY -> 1115;
      case TIMESTAMPTZ_ARRAY -> 1185;
      case INTERVAL_ARRAY -> 1187;
      case JSON_ARRAY -> 199;
      case JSONB_ARRAY -> 3807;
      case UUID_ARRAY -> 2951;
      case RECORD_ARRAY -> 2287;
      case GEOGRAPHY_ARRAY -> 16404;
      case RASTER -> 16420;
      case H3INDEX -> 16410;
      case H3INDEX_ARRAY -> 16411;
      case REGCLASS -> 2205;
      case REGTYPE -> 2206;
      case REGNAMESPACE -> 4089;
      case REGCLASS_ARRAY -> 2210;
      case REGTYPE_ARRAY -> 2211;
      case REGNAMESPACE_ARRAY -> 4090;
      case REGPROC -> 24;
      case REGPROC_ARRAY -> 1008;
      case OIDVECTOR -> 30;
      case TEXT_MATRIX -> 16450;
      case NAME_MATRIX -> 16451;
      case INTEGER_MATRIX -> 16452;
      case DOUBLE_MATRIX -> 16453;
    };
  }

  public boolean isInteger() {
    return this == SMALLINT || this == INTEGER || this == BIGINT;
  }

  /** Whether columns that identify rows commonly have this type. */
  public boolean isUsedForIds() {
    return isInteger() || isString() || this == UUID || this == NUMERIC;
  }

  public boolean isString() {
    return this == TEXT || this == VARCHAR || this == BPCHAR || this == NAME || this == CHAR;
  }

  public boolean isNamedOid() {
    return this == REGCLASS || this == REGTYPE || this == REGNAMESPACE || this == REGPROC;
  }

  /**
   * The type in which a table or a file keeps such a value: of a named OID, only the name lasts.
   */
  public Type lasting() {
    if (isVector()) {
      return element.array();
    }
    return isNamedOid() ? TEXT : element != null && element.isNamedOid() ? TEXT_ARRAY : this;
  }

  /** Whether a value lies somewhere, and so can place its row and give that place away. */
  public boolean hasPlace() {
    return isSpatial() || this == RASTER;
  }

  public boolean isSpatial() {
    return this == GEOMETRY || this == GEOGRAPHY;
  }
}
