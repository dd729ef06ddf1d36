package org.geoquilt.metadata.version;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.geoquilt.catalog.GeneratedNames;
import org.geoquilt.catalog.Namespace;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Schema;
import org.geoquilt.catalog.Sequence;
import org.geoquilt.catalog.SequenceOptions;
import org.geoquilt.catalog.SequencePosition;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.Type;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;

/**
 * Gives each serial column of format 1 or 2 a sequence and a default. The sequence takes over the
 * column's counter, whose entry stays as it is, so no number can come again.
 *
 * @param newId gives an id for the counter of a sequence that has none
 */
public record SerialUpgrade(CatalogEntries entries, LongSupplier newId) {
  /** The last numbers of the sequences that had outlived their columns. */
  private static final String KEPT = CatalogEntries.escapedPath(CatalogEntries.NOTES, "sequences");

  Namespace apply(Namespace old, LongSupplier newOid) {
    Namespace namespace = old;
    // A name that was recorded comes before one that only follows from its table's name.
    List<Table> namedFirst =
        old.tables().stream()
            .sorted(
                Comparator.comparing(
                    table -> TableRule.EarlierSerial.of(table.rules()).sequence().isEmpty()))
            .toList();
    for (Table table : namedFirst) {
      namespace = withSequenceOf(table, namespace, newOid);
    }
    for (CatalogProto.KeptSequences.Entry kept :
        entries
            .value(KEPT, CatalogProto.KeptSequences.parser())
            .map(CatalogProto.KeptSequences::getEntriesList)
            .orElse(List.of())) {
      if (namespace.relation(Schema.PUBLIC.oid(), kept.getName()).isEmpty()
          && GeneratedNames.fits(kept.getName())) {
        RelationIdentity identity = RelationIdentity.inPublic(newOid.getAsLong(), kept.getName());
        namespace =
            namespace.with(
                Sequence.create(identity, SequenceOptions.serial(Type.BIGINT), newId.getAsLong())
                    .startingAt(new SequencePosition(kept.getLast(), true)));
      }
    }
    return namespace;
  }

  private static Namespace withSequenceOf(Table table, Namespace namespace, LongSupplier newOid) {
    TableRule.EarlierSerial earlier = TableRule.EarlierSerial.of(table.rules());
    List<TableRule> rules = new ArrayList<>(table.rules());
    rules.removeIf(TableRule.EarlierSerial.class::isInstance);
    // A view made of a serial column has never drawn from it.
    Optional<Column> serial =
        table.columns().stream()
            .filter(Column::serial)
            .findAny()
            .filter(_ -> table.view().isEmpty());
    if (serial.isEmpty()) {
      return namespace.with(table.withDefaults(rules));
    }
    String column = serial.get().name();
    String name =
        earlier.freeName(
            table.name(), column, each -> namespace.relation(table.schema(), each).isPresent());
    Sequence.OwnedBy owner =
        new Sequence.OwnedBy(table.oid(), table.columnId(column), table.isIdentity(column));
    Sequence sequence =
        Sequence.create(
                RelationIdentity.inPublic(newOid.getAsLong(), name),
                SequenceOptions.serial(serial.get().type()),
                earlier.counter() == 0 ? table.id() : earlier.counter())
            .withOwnedBy(Optional.of(owner).filter(_ -> earlier.owned() || owner.identity()));
    rules.add(TableRule.Default.nextValue(column, sequence.oid()));
    return namespace.with(sequence).with(table.withDefaults(rules));
  }
}
