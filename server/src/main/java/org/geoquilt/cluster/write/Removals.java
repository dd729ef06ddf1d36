package org.geoquilt.cluster.write;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;

/** What an open load takes away from committed tables, whatever names it has given them since. */
public final class Removals {
  private final Load load;
  private final WriteSet writes;

  Removals(Load load, WriteSet writes) {
    this.load = load;
    this.writes = writes;
  }

  /** Those that it drops, replaces by a copy, truncates, deletes from or updates. */
  public List<Table> tables() {
    return writes.edits().stream()
        .filter(edit -> edit.removes() || edit.kind() == TableEdit.Kind.TRUNCATE || picksRows(edit))
        .flatMap(edit -> writes.base().table(edit.table().id()).stream())
        .toList();
  }

  /** The names under which it would leave fewer rows. Only once all its rows are in parts. */
  public Set<String> shrunk() {
    Snapshot left = writes.applyToBase();
    return tables().stream()
        .filter(old -> left.table(old.name()).filter(now -> now.rows() < old.rows()).isPresent())
        .map(Table::name)
        .collect(Collectors.toSet());
  }

  private static boolean picksRows(TableEdit edit) {
    return edit.added().stream().anyMatch(Part::tombstones);
  }

  /** Whether it deletes or updates rows of the table that this load wrote, or a later one did. */
  public boolean picksRowsSince(long earlierLoad, Table table, Load.Counter counter) {
    if (!picksRows(writes.edit(table.id()))) {
      return false;
    }
    Snapshot own = load.snapshot();
    Table left = own.table(table.id()).orElseThrow();
    List<Part> added = writes.edit(table.id()).added();
    Table withoutAdded =
        left.withParts(
            left.parts().stream()
                .filter(part -> part.tombstones() || !added.contains(part))
                .toList());
    String sql = "SELECT count(1) FROM stored WHERE oid >= " + StoredEffects.firstId(earlierLoad);
    return counter.count(sql, alone(withoutAdded, own)) < counter.count(sql, alone(table, own));
  }

  private static Snapshot alone(Table table, Snapshot own) {
    Table plain = new Table(table.id(), "stored", StoredEffects.numbered(table), table.parts());
    return new Snapshot(own.version(), List.of(plain), own.layout());
  }
}
