package org.geoquilt.client.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells what a named snapshot's relations come back without. A snapshot is saved with only the
 * grants and policies that held both then and at the backup, and with none if the rights changed in
 * between; see journal/bugs/restored-snapshot-lacks-its-rights.md.
 */
final class WithheldRights {
  private WithheldRights() {}

  /** Compares what is restored of a snapshot with the backup's own version. */
  static List<String> remarks(Manifest restored, Manifest backup) {
    Set<String> relations = relationsOf(restored);
    Set<Manifest.Definition> kept = Set.copyOf(restored.definitions());
    List<String> remarks = new ArrayList<>();
    backup.definitions().stream()
        .filter(each -> relations.contains(each.name()) && isRight(each) && !kept.contains(each))
        .map(each -> "Left out, as the rights have changed since the snapshot: " + each.sql())
        .forEach(remarks::add);
    Set<String> later = relationsOf(backup);
    List<String> gone = relations.stream().filter(name -> !later.contains(name)).sorted().toList();
    if (!gone.isEmpty()) {
      remarks.add(
          "Warning: these were dropped or renamed before the backup, and may lack grants and policies that they had: "
              + String.join(", ", gone));
    }
    return remarks;
  }

  private static boolean isRight(Manifest.Definition definition) {
    return definition.isPolicy()
        || (definition.kind().equals("rights") && !definition.sql().startsWith("ALTER "));
  }

  private static Set<String> relationsOf(Manifest manifest) {
    return manifest.definitions().stream()
        .filter(each -> RestoreSelection.RELATIONS.contains(each.kind()))
        .map(Manifest.Definition::name)
        .collect(Collectors.toSet());
  }
}
