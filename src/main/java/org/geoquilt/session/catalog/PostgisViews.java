package org.geoquilt.session.catalog;

import static org.geoquilt.session.catalog.View.row;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import org.geoquilt.crs.CrsTables;
import org.geoquilt.data.Dimensions;
import org.geoquilt.data.Modifiers;
import org.geoquilt.data.Type;
import org.geoquilt.session.catalog.Relation.Attribute;

/** PostGIS's lists of spatial columns and of reference systems. */
record PostgisViews(Database database) {
  /** The release whose behaviour Geoquilt follows. */
  static final String VERSION = "3.3.0";

  private static final Supplier<List<Object[]>> SYSTEMS =
      Suppliers.memoize(PostgisViews::readSystems);

  List<View> views() {
    return List.of(
        columns(Type.GEOMETRY),
        columns(Type.GEOGRAPHY),
        new View(
            "public",
            "spatial_ref_sys",
            "srid int4, auth_name varchar, auth_srid int4, srtext varchar, proj4text varchar",
            () -> SYSTEMS.get().stream()));
  }

  private View columns(Type type) {
    return new View(
        "public",
        type.sqlName() + "_columns",
        """
        f_table_catalog varchar, f_table_schema name=public, f_table_name name, f_%s_column name,
        coord_dimension int4, srid int4, type %s
        """
            .formatted(type.sqlName(), type == Type.GEOMETRY ? "varchar" : "text"),
        () -> database.storedAttributes().filter(a -> a.column().type() == type).map(this::column));
  }

  private Object[] column(Attribute attribute) {
    Modifiers.Shape shape = CatalogType.shape(attribute.column());
    String type = CatalogType.title(shape);
    if (attribute.column().type() == Type.GEOMETRY) {
      // Here only M is spelled out, since the number of dimensions tells the rest.
      type = shape.dimensions() == Dimensions.XYM ? type : type.replaceFirst("ZM?$", "");
      type = type.toUpperCase(Locale.ROOT);
    }
    return row(
        database.name(),
        attribute.relation().name(),
        attribute.column().name(),
        shape.dimensions().count(),
        shape.srid(),
        type);
  }

  private static List<Object[]> readSystems() {
    return CrsTables.listings().stream()
        .map(s -> row(s.srid(), s.authority(), s.srid(), s.wellKnownText(), s.projText()))
        .toList();
  }
}
