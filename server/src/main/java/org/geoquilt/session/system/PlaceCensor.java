package org.geoquilt.session.system;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.catalog.Authority;
import org.geoquilt.cluster.gateway.Disclosure;
import org.geoquilt.data.type.Column;
import org.geoquilt.metadata.Catalog;

/**
 * Keeps the system tables from showing where hidden rows lie. A reader from whom {@link Disclosure}
 * hides the layout gets only the columns that are listed here, and no rows of other tables.
 */
record PlaceCensor(Catalog catalog, Supplier<Authority> reader) {
  private static final Map<String, Set<String>> HARMLESS =
      Map.of(
          "workers", Set.of("name", "host", "state"),
          "coordinators", Set.of("name", "state", "leader"),
          "loads", Set.of("label", "state", "version", "rows", "user_name", "digest", "tables"),
          "queries",
              Set.of(
                  "id",
                  "application_name",
                  "sql",
                  "state",
                  "snapshot",
                  "user_name",
                  "pid",
                  "waits_for"),
          "progress", Set.of("id", "application_name"));

  SystemView apply(SystemView view) {
    return new SystemView(view.schema(), view.name(), view.layout(), () -> rows(view));
  }

  private Stream<Object[]> rows(SystemView view) {
    Set<String> shown = HARMLESS.getOrDefault(view.name(), Set.of());
    List<String> columns = view.columns().stream().map(Column::name).toList();
    if (shown.containsAll(columns) || Disclosure.canSeeLayout(reader.get(), catalog::latest)) {
      return view.rows().get();
    }
    return shown.isEmpty()
        ? Stream.empty()
        : view.rows()
            .get()
            .map(
                values ->
                    IntStream.range(0, values.length)
                        .mapToObj(at -> shown.contains(columns.get(at)) ? values[at] : null)
                        .toArray());
  }
}
