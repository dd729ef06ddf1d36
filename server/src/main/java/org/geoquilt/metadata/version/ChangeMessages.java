package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.List;
import java.util.Optional;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.storage.AddedColumn;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.Change;
import org.geoquilt.storage.layer.ChangeLog;

/** Change logs as the messages of {@code catalog.proto}, and back. */
final class ChangeMessages {
  private ChangeMessages() {}

  /** The log's changes are left out. */
  static CatalogProto.ChangeLog.Builder header(ChangeLog log) {
    return CatalogProto.ChangeLog.newBuilder()
        .setStorage(log.storage())
        .setTimeline(log.timeline())
        .setFloor(log.floor())
        .setBase(log.base())
        .addAllBaseFootprint(Longs.asList(log.baseFootprint().bounds()))
        .setVersion(log.version())
        .addAllAddedColumns(Lists.transform(log.addedColumns(), ChangeMessages::message))
        .addAllFootprint(Longs.asList(log.footprint().bounds()));
  }

  static ChangeLog log(CatalogProto.ChangeLog header, List<Change> changes) {
    return new ChangeLog(
        header.getStorage(),
        header.getTimeline(),
        header.getFloor(),
        header.getBase(),
        keys(header.getBaseFootprintList()),
        header.getVersion(),
        keys(header.getFootprintList()),
        changes,
        List.of(),
        Lists.transform(header.getAddedColumnsList(), ChangeMessages::addedColumn),
        Optional.empty());
  }

  private static CatalogProto.ChangeLog.AddedColumn message(AddedColumn column) {
    CatalogProto.ChangeLog.AddedColumn.Builder message =
        CatalogProto.ChangeLog.AddedColumn.newBuilder()
            .setPosition(column.position())
            .setTypeOid(column.type().oid())
            .setStorage(column.storage())
            .setId(column.id());
    column.value().ifPresent(message::setValue);
    return message.build();
  }

  private static AddedColumn addedColumn(CatalogProto.ChangeLog.AddedColumn stored) {
    return new AddedColumn(
        stored.getPosition(),
        Type.withOid(stored.getTypeOid()).orElseThrow(() -> EntryFormat.unknown("a column")),
        stored.hasValue() ? Optional.of(stored.getValue()) : Optional.empty(),
        stored.getStorage(),
        stored.getId());
  }

  static CatalogProto.ChangeRun run(List<Change> changes) {
    return CatalogProto.ChangeRun.newBuilder()
        .addAllChanges(Lists.transform(changes, ChangeMessages::message))
        .build();
  }

  static List<Change> changes(CatalogProto.ChangeRun run) {
    return run.getChangesList().stream().map(ChangeMessages::change).toList();
  }

  private static CatalogProto.Change message(Change change) {
    CatalogProto.Change.Builder message =
        CatalogProto.Change.newBuilder()
            .setPrevious(change.previous())
            .setVersion(change.version());
    for (PartRef part : change.parts()) {
      message
          .addPartsBuilder()
          .setId(part.id())
          .setNonce(part.nonce())
          .setTombstones(part.tombstones())
          .addAllFootprint(Longs.asList(part.footprint().bounds()));
    }
    for (ChangeLog attached : change.attached()) {
      message.addAttached(
          header(attached)
              .addAllChanges(Lists.transform(attached.changes(), ChangeMessages::message)));
    }
    return message.build();
  }

  static Change change(CatalogProto.Change change) {
    return new Change(
        change.getPrevious(),
        change.getVersion(),
        Lists.transform(
            change.getPartsList(),
            part ->
                new PartRef(
                    part.getId(),
                    part.getNonce(),
                    part.getTombstones(),
                    keys(part.getFootprintList()))),
        Lists.transform(
            change.getAttachedList(),
            attached ->
                log(attached, Lists.transform(attached.getChangesList(), ChangeMessages::change))));
  }

  private static KeyRanges keys(List<Long> bounds) {
    return new KeyRanges(Longs.toArray(bounds));
  }
}
