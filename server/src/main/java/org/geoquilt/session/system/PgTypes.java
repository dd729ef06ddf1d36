package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.geoquilt.catalog.Schema;
import org.geoquilt.data.type.Type;
import org.geoquilt.sql.tree.TableName;

/** The catalogs of types and collations. */
record PgTypes(SystemCatalog database) {
  /** Tools look for this function to learn whether PostGIS is there, and in which schema. */
  static final long POSTGIS_VERSION_OID = 16_500;

  static final long C_COLLATION_OID = 950;

  /** Npgsql knows an array type by this function. */
  private static final long ARRAY_RECV_OID = 2400;

  /** PostgreSQL leaves this range of OIDs free. */
  private static final long FIRST_RECEIVER_OID = 9000;

  List<SystemView> views() {
    return List.of(
        new SystemView(
            Schema.PG_CATALOG,
            "pg_type",
            """
            oid oid, typname name, typnamespace oid, typowner oid=10, typlen int2, typbyval bool,
            typtype char, typcategory char, typispreferred bool=f, typisdefined bool=t,
            typdelim char, typrelid oid=0, typelem oid, typarray oid, typinput text,
            typreceive oid, typalign char=i, typstorage char=p, typnotnull bool=f,
            typbasetype oid=0, typtypmod int4=-1, typndims int4=0, typcollation oid=0,
            typdefault text=null, typacl _text=null
            """,
            () -> CatalogType.ALL.stream().map(this::type)),
        new SystemView(
            Schema.PG_CATALOG,
            "pg_collation",
            "oid oid, collname name, collnamespace oid=11, collowner oid=10, collencoding int4=-1",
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
    return type.element() != null && type != Type.INT2VECTOR;
  }

  private static long receiverOid(Type type) {
    return isArray(type) ? ARRAY_RECV_OID : FIRST_RECEIVER_OID + CatalogType.ALL.indexOf(type);
  }

  /** Returns the name of each function in {@code typreceive}, by its OID. */
  static Map<Long, String> receivers() {
    Map<Long, String> names = new TreeMap<>();
    for (Type type : CatalogType.ALL) {
      names.put(receiverOid(type), isArray(type) ? "array_recv" : CatalogType.name(type) + "recv");
    }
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
        isArray(type) ? "array_in" : CatalogType.name(type) + "in",
        receiverOid(type));
  }

  private static String category(Type type) {
    return switch (type) {
      case BOOLEAN -> "B";
      case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC, OID -> "N";
      case REGCLASS, REGTYPE, REGNAMESPACE -> "N";
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
      case INTERVAL -> "T";
      default -> type.isString() ? "S" : type.element() != null ? "A" : "U";
    };
  }
}
