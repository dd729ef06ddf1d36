package org.geoquilt.session.system;

import static org.geoquilt.session.system.SystemView.row;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.catalog.Privilege;
import org.geoquilt.catalog.Schema;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.session.system.PgRelation.Attribute;
import org.geoquilt.sql.tree.TableName;

/** PostGIS's lists of spatial columns and of reference systems. */
record PostgisViews(SystemCatalog database) {
  /** The release whose behaviour Geoquilt follows. */
  static final String VERSION = "3.3.0";

  static final long EXTENSION_OID = 16_399;
  private static final long RASTER_EXTENSION_OID = 16_398;
  private static final String LIST_OF_SYSTEMS = "spatial_ref_sys";

  private static final Supplier<List<Object[]>> SYSTEMS =
      Suppliers.memoize(PostgisViews::readSystems);

  List<SystemView> views() {
    return List.of(
        columns(Type.GEOMETRY),
        columns(Type.GEOGRAPHY),
        systems(TableName.PUBLIC, LIST_OF_SYSTEMS),
        systems("system", "reference_systems"),
        new SystemView(
            Schema.PG_CATALOG,
            "pg_extension",
            """
            oid oid, extname name, extowner oid=10, extnamespace oid=2200, extrelocatable bool=f,
            extversion text, extconfig _oid, extcondition _text
            """,
            this::extensions));
  }

  private static SystemView systems(String schema, String name) {
    return new SystemView(
        schema,
        name,
        "srid int4, auth_name varchar, auth_srid int4, srtext varchar, proj4text varchar",
        () -> SYSTEMS.get().stream());
  }

  static boolean isListOfSystems(PgRelation relation) {
    return relation.isIn(TableName.PUBLIC) && relation.name().equals(LIST_OF_SYSTEMS);
  }

  /** A dump creates the extension of rasters only if a column needs it. */
  private Stream<Object[]> extensions() {
    return database.storedAttributes().anyMatch(each -> each.column().type() == Type.RASTER)
        ? Stream.of(extension(), row(RASTER_EXTENSION_OID, "postgis_raster", VERSION, null, null))
        : Stream.<Object[]>of(extension());
  }

  /** As from PostGIS, a dump takes only those rows of {@code spatial_ref_sys} that users added. */
  private Object[] extension() {
    List<Long> stored =
        database.tables().stream()
            .filter(PostgisViews::isListOfSystems)
            .map(PgRelation::oid)
            .toList();
    if (stored.isEmpty()) {
      return row(EXTENSION_OID, "postgis", VERSION, null, null);
    }
    String added =
        CrsTables.builtInRanges().stream()
            .map(
                run ->
                    "srid BETWEEN %d AND %d"
                        .formatted(run.lowerEndpoint(), run.upperEndpoint() - 1))
            .collect(Collectors.joining(" OR ", "WHERE NOT (", ")"));
    return row(EXTENSION_OID, "postgis", VERSION, stored, List.of(added));
  }

  private SystemView columns(Type type) {
    return new SystemView(
        "public",
        type.sqlName() + "_columns",
        """
        f_table_catalog varchar, f_table_schema name, f_table_name name, f_%s_column name,
        coord_dimension int4, srid int4, type %s
        """
            .formatted(type.sqlName(), type == Type.GEOMETRY ? "varchar" : "text"),
        () ->
            database
                .storedAttributes()
                .filter(a -> a.column().type() == type)
                .filter(
                    a ->
                        database.allows(
                            a.relation(), (role, table) -> role.has(Privilege.SELECT, table)))
                .map(this::column));
  }

  private Object[] column(Attribute attribute) {
    TypeModifiers.Shape shape = CatalogType.shape(attribute.column());
    String type = CatalogType.title(shape);
    if (attribute.column().type() == Type.GEOMETRY) {
      // Here only M is spelled out, since the number of dimensions tells the rest.
      type = shape.dimensions() == Dimensions.XYM ? type : type.replaceFirst("ZM?$", "");
      type = type.toUpperCase(Locale.ROOT);
    }
    ShapeConstraints checks = new ShapeConstraints(attribute);
    int dimensions = shape.dimensions().count();
    return row(
        database.name(),
        attribute.relation().schema(),
        attribute.relation().name(),
        attribute.column().name(),
        attribute.column().modifiers().isEmpty()
            ? checks.dimensions().orElse(dimensions)
            : dimensions,
        checks.srid(),
        type.equals("GEOMETRY") ? checks.type().orElse(type) : type);
  }

  private static List<Object[]> readSystems() {
    return CrsTables.listings().stream()
        .map(s -> row(s.srid(), s.authority(), s.srid(), s.wellKnownText(), s.projText()))
        .toList();
  }
}
