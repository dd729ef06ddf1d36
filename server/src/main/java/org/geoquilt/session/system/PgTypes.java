package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.geoquilt.catalog.Schema;
import org.geoquilt.data.type.NamedOid;
import org.geoquilt.data.type.Type;
import org.geoquilt.sql.tree.TableName;

/** The catalogs of types and collations. */
record PgTypes(SystemCatalog database) {
  /** Tools look for this function to learn whether PostGIS is there, and in which schema. */
  static final long POSTGIS_VERSION_OID = 16_500;

  static final long C_COLLATION_OID = 950;

  /** PostgreSQL leaves this range of OIDs free. */
  private static final long FIRST_FUNCTION_OID = 9000;

  /** The functions that convert a type's values. Drivers choose a codec by their names. */
  private enum Conversion {
    IN(750),
    OUT(751),
    RECV(2400),
    SEND(2401);

    final long oidForArrays;

    Conversion(long oidForArrays) {
      this.oidForArrays = oidForArrays;
    }
  }

  List<SystemView> views() {
    return List.of(
        new SystemView(
            Schema.PG_CATALOG,
            "pg_type",
            """
            oid oid, typname name, typnamespace oid, typowner oid=10, typlen int2, typbyval bool,
            typtype char, typcategory char, typispreferred bool=f, typisdefined bool=t,
            typdelim char, typrelid oid=0, typelem oid, typarray oid, typinput regproc,
            typoutput regproc, typreceive regproc, typsend regproc,
            typalign char=i, typstorage char=p, typnotnull bool=f,
            typbasetype oid=0, typtypmod int4=-1, typndims int4=0, typcollation oid=0,
            typdefault text=null, typacl _text=null
            """,
            () -> CatalogType.ALL.stream().map(this::type)),
        new SystemView(
            Schema.PG_CATALOG,
            "pg_collation",
            """
            oid oid, collname name, collnamespace oid=11, collowner oid=10, collencoding int4=-1,
            collprovider char=c, collisdeterministic bool=t
            """,
            () -> Stream.<Object[]>of(row(C_COLLATION_OID, "C"))));
  }

  /** PostgreSQL's own types have OIDs below those of any object that a database makes. */
  static boolean isOfExtension(Type type) {
    return type.oid() >= 1 << 14;
  }

  static String schemaOf(Type type) {
    return isOfExtension(type) ? TableName.PUBLIC : Schema.PG_CATALOG;
  }

  private static boolean isArray(Type type) {
    return type.element() != null && !type.isVector();
  }

  /** Returns a {@code regproc}. PostgreSQL's oldest types have no underscore in these names. */
  private static String function(Type type, Conversion conversion) {
    String suffix = conversion.name().toLowerCase(Locale.ROOT);
    if (isArray(type)) {
      return NamedOid.of(conversion.oidForArrays, "array_" + suffix);
    } else if (type == Type.BOX2D
        && (conversion == Conversion.RECV || conversion == Conversion.SEND)) {
      return NamedOid.among(List.of(), 0);
    }
    boolean isOld =
        type.isInteger()
            || type.isString()
            || type.isNamedOid()
            || List.of(
                    Type.BOOLEAN,
                    Type.REAL,
                    Type.DOUBLE,
                    Type.BYTEA,
                    Type.OID,
                    Type.INT2VECTOR,
                    Type.OIDVECTOR,
                    Type.UNKNOWN)
                .contains(type);
    List<Conversion> all = List.of(Conversion.values());
    return NamedOid.of(
        FIRST_FUNCTION_OID
            + (long) all.size() * CatalogType.ALL.indexOf(type)
            + all.indexOf(conversion),
        CatalogType.name(type) + (isOld ? "" : "_") + suffix);
  }

  /** Returns the name of each function that {@code pg_type} refers to, by its OID. */
  static Map<Long, String> functions() {
    Map<Long, String> names = new TreeMap<>();
    for (Type type : CatalogType.ALL) {
      for (Conversion conversion : Conversion.values()) {
        String function = function(type, conversion);
        names.put(NamedOid.oid(function), NamedOid.name(function));
      }
    }
    names.remove(0L);
    return names;
  }

  private Object[] type(Type type) {

    Type scalar = type.element() == null ? type : type.element();
    return row(
        type.oid(),
        CatalogType.name(type),
        database.oidOfSchema(schemaOf(type)),
        CatalogType.length(type),
        type.storage() != Type.Storage.OBJECT,
        scalar == Type.RECORD || scalar == Type.UNKNOWN ? "p" : "b",
        category(type),
        scalar.isSpatial() ? ":" : ",",
        type.element() == null ? 0 : scalar.oid(),
        CatalogType.arrayOid(type),
        function(type, Conversion.IN),
        function(type, Conversion.OUT),
        function(type, Conversion.RECV),
        function(type, Conversion.SEND));
  }

  private static String category(Type type) {
    return switch (type) {
      case BOOLEAN -> "B";
      case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, OID -> "N";
      case REGCLASS, REGTYPE, REGNAMESPACE, REGPROC -> "N";
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
      case INTERVAL -> "T";
      default -> type.isString() ? "S" : type.element() != null ? "A" : "U";
    };
  }
}
