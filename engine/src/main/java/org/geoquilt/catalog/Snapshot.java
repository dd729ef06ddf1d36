package org.geoquilt.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.geoquilt.error.SqlException;
import org.geoquilt.tiling.Layout;

/** Every table, and where its rows are, at one version of the catalog. */
public record Snapshot(long version, List<Table> tables, Layout layout) {
  public Snapshot {
    tables = List.copyOf(tables);
  }

  /** With this table in place of the one with its id, or added. */
  public Snapshot withTable(Table table) {
    List<Table> others = new ArrayList<>(withoutTable(table.id()).tables);
    others.add(table);
    others.sort(Comparator.comparingLong(Table::id));
    return new Snapshot(version, others, layout);
  }

  public Snapshot withoutTable(long id) {
    return new Snapshot(
        version, tables.stream().filter(table -> table.id() != id).toList(), layout);
  }

  /** Without the temporary tables that go by their stored names. */
  public Snapshot withoutTemporary() {
    return tables.stream().noneMatch(Table::isTemporary)
        ? this
        : new Snapshot(
            version, tables.stream().filter(table -> !table.isTemporary()).toList(), layout);
  }

  /** The views that read the table or view of this name. */
  public List<Table> viewsOn(String name) {
    return tables.stream()
        .filter(each -> each.view().filter(view -> view.uses().contains(name)).isPresent())
        .toList();
  }

  /** Of all tables. */
  public List<Part> parts() {
    return tables.stream().flatMap(table -> table.parts().stream()).toList();
  }

  public Snapshot withLayout(Layout other) {
    return new Snapshot(version, tables, other);
  }

  public Optional<Table> table(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst();
  }

  /** Fails with SQLSTATE 42P01 if there is none, or 0A000 if PostGIS has it. */
  public Table requireTable(String name) {
    return table(name).orElseThrow(() -> notStored(name));
  }

  /** In PostGIS the list of reference systems is a table, and tools add to it. */
  public static SqlException notStored(String name) {
    return name.equals("spatial_ref_sys")
        ? SqlException.unsupported(
            "changing spatial_ref_sys",
            "Use a system that it lists. Give ogr2ogr -a_srs EPSG:4326 for OGC:CRS84, and -t_srs for"
                + " another.")
        : SqlException.noSuchTable(name);
  }

  public Optional<Table> table(long id) {
    return tables.stream().filter(table -> table.id() == id).findFirst();
  }
}
