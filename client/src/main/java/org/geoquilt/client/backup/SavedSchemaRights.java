package org.geoquilt.client.backup;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.data.format.ListedName;

/**
 * Decides which schemas get the rights that a backup has for them. Those rights also reach tables
 * that the backup lacks, so a schema that the cluster has gets them only in a full restore, and
 * only if it holds no table or view.
 *
 * @param remarks name the others, unless the cluster has the same
 */
record SavedSchemaRights(List<Manifest.Definition> restored, List<String> remarks) {
  private static final String KIND = "schema rights";

  static SavedSchemaRights choose(
      List<Manifest.Definition> saved, List<Manifest.Definition> present, boolean isFull) {
    Set<String> untouched = isFull ? schemasInUse(present) : schemas(present);
    Map<Boolean, List<Manifest.Definition>> leftOut =
        saved.stream()
            .filter(each -> each.kind().equals(KIND))
            .collect(Collectors.partitioningBy(each -> untouched.contains(each.name())));
    Set<Manifest.Definition> same = Set.copyOf(present);
    return new SavedSchemaRights(
        leftOut.get(false),
        leftOut.get(true).stream()
            .filter(each -> !same.contains(each))
            .map(each -> "Left out, as the cluster has that schema: " + each.sql())
            .toList());
  }

  private static Set<String> schemas(List<Manifest.Definition> present) {
    return Stream.concat(
            Stream.of("public"),
            present.stream()
                .filter(each -> each.kind().equals("schema"))
                .map(Manifest.Definition::name))
        .collect(Collectors.toSet());
  }

  private static Set<String> schemasInUse(List<Manifest.Definition> present) {
    return present.stream()
        .filter(
            each ->
                RestoreSelection.RELATIONS.contains(each.kind())
                    && !each.name().equals(SavedSystems.TABLE))
        .map(each -> ListedName.parse(each.name()).schemaOrPublic())
        .collect(Collectors.toSet());
  }
}
