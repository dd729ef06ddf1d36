package org.geoquilt.client.load;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.geoquilt.client.RowCounter;
import org.geoquilt.client.read.InputFile;
import org.geoquilt.client.read.InputRow;
import org.geoquilt.client.read.RowVisitor;
import org.geoquilt.client.read.TypeInference;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Dimensions;
import org.geoquilt.data.type.Type;
import org.geoquilt.error.SqlException;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Point;

/**
 * Schema inference: a first reading of all the rows, which finds the columns of a table that can
 * hold them.
 */
final class SchemaInference implements RowVisitor {
  private final RowCounter progress;
  private final Map<String, Type> types = new LinkedHashMap<>();
  private final Set<Dimensions> dimensions = EnumSet.noneOf(Dimensions.class);

  /** The columns with an integer that a double would round. */
  private final Set<String> wide = new HashSet<>();

  private boolean located;
  private boolean points;
  private boolean otherShapes;
  private long rows;

  private ColumnNaming.OfFile naming;
  private List<Column> fields;
  private List<String> names;

  SchemaInference(List<InputFile> files, RowCounter progress) {
    this.progress = progress;
    ColumnNaming ofAll = new ColumnNaming(Set.of());
    for (InputFile file : files) {
      naming = ofAll.nextFile();
      file.read(this);
    }
  }

  long rows() {
    return rows;
  }

  List<Column> columns(int srid) {
    List<Column> columns = new ArrayList<>();
    types.forEach((name, type) -> columns.add(new Column(name, settled(name, type))));
    if (located) {
      columns.add(new Column(ColumnNaming.GEOMETRY, Type.GEOMETRY, modifiers(srid), false));
    }
    return columns;
  }

  private Type settled(String name, Type type) {
    if (type == Type.DOUBLE && wide.contains(name)) {
      return Type.NUMERIC;
    }
    return type == Type.UNKNOWN ? Type.TEXT : type;
  }

  /** Only points get their own kind: a later file may have a multi-part line or polygon. */
  private List<String> modifiers(int srid) {
    if (dimensions.size() > 1) {
      return List.of();
    }
    String suffix = dimensions.stream().map(Dimensions::suffix).findAny().orElse("");
    return List.of((points && !otherShapes ? "Point" : "Geometry") + suffix, String.valueOf(srid));
  }

  @Override
  public void heading(List<Column> fields, boolean located) {
    this.located |= located;
    this.fields = fields;
    names = naming.of(fields);
    for (int at = 0; at < fields.size(); at++) {
      types.merge(names.get(at), fields.get(at).type(), TypeInference::common);
    }
  }

  @Override
  public void row(InputRow row) {
    rows++;
    progress.row();
    try {
      note(row.shape().get());
    } catch (SqlException _) {
      // The second reading reports it.
      return;
    }
    for (int at = 0; at < fields.size(); at++) {
      String value = row.values().get(at);
      Type type = fields.get(at).type();
      if (type == Type.UNKNOWN && types.get(names.get(at)) != Type.TEXT) {
        type = TypeInference.of(value);
        types.merge(names.get(at), type, TypeInference::common);
      }
      if (type == Type.BIGINT && value != null && !TypeInference.survivesDouble(value)) {
        wide.add(names.get(at));
      }
    }
  }

  private void note(Geometry shape) {
    if (shape != null) {
      dimensions.add(Dimensions.of(shape));
      points |= shape instanceof Point;
      otherShapes |= !(shape instanceof Point);
    }
  }
}
