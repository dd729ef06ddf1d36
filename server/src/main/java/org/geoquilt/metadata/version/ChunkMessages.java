package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.geoquilt.catalog.ColumnIds;
import org.geoquilt.catalog.CommittedRows;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.RelationIdentity;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.catalog.statistics.ColumnStatistics;
import org.geoquilt.catalog.statistics.TableStatistics;
import org.geoquilt.data.format.TypeModifierText;
import org.geoquilt.data.type.Column;
import org.geoquilt.data.type.GeometryType;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.type.TypeModifiers;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.WideShape;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.storage.layer.Change;
import org.geoquilt.tiling.Tile;

/** Tables, parts and tiles as the messages of {@code catalog.proto}, and back. */
final class ChunkMessages {
  private static final Set<GeometryType> WITHOUT_RINGS =
      Set.of(GeometryType.MULTIPOINT, GeometryType.LINESTRING, GeometryType.MULTILINESTRING);

  private ChunkMessages() {}

  /** The table's changes are left out: they are in the runs. */
  static CatalogProto.TableIndex tableIndex(Table table, List<Long> changeRuns) {
    CatalogProto.TableIndex.Builder index = CatalogProto.TableIndex.newBuilder();
    if (!table.statistics().equals(TableStatistics.NONE)) {
      index.setStatistics(message(table.statistics()));
    }
    for (int at = 0; at < table.columns().size(); at++) {
      index.addColumns(message(table.columns().get(at), table.columnIds().ids().get(at)));
    }

    return index
        .setId(table.id())
        .setHeader(ObjectMessages.header(table.identity()))
        .setLastColumnId(table.columnIds().last())
        .addAllRules(Lists.transform(table.rules(), RuleMessages::message))
        .setDeletions(table.deletions())
        .setKeyWrites(table.keyWrites())
        .setCopiedAt(table.copiedAt())
        .setRingsExamined(mayHaveGeographyPolygons(table.columns(), table.geometry().shapes() > 0))
        .setLog(ChangeMessages.header(table.log()))
        .addAllChangeRuns(changeRuns)
        .setRows(table.rows())
        .setRowsEverAdded(table.committed().everAdded())
        .setGeometry(message(table.geometry(), table.rows()))
        .build();
  }

  /** The parts, which only formats 1 and 2 have, are pending until the upgrade commits them. */
  static Table table(CatalogProto.TableIndex index, List<Change> changes, List<Part> parts) {
    List<Column> columns = Lists.transform(index.getColumnsList(), ChunkMessages::column);
    boolean inDoubt =
        !index.getRingsExamined()
            && mayHaveGeographyPolygons(
                columns, parts.stream().anyMatch(part -> part.geometry().shapes() > 0));
    return new Table(
        index.getId(),
        index.hasHeader()
            ? ObjectMessages.identity(index.getHeader())
            : RelationIdentity.inPublic(index.getId(), index.getName()),
        columns,
        index.hasHeader()
            ? new ColumnIds(
                Lists.transform(index.getColumnsList(), CatalogProto.Column::getId),
                index.getLastColumnId())
            : ColumnIds.ofNew(columns.size()),
        rules(index),
        index.hasLog()
            ? new CommittedRows(
                ChangeMessages.log(index.getLog(), changes),
                index.getRows(),
                index.getRowsEverAdded(),
                summary(index.getGeometry(), index.getRows()))
            : CommittedRows.none(index.getId()),
        inDoubt ? parts.stream().map(ChunkMessages::withShapesInDoubt).toList() : parts,
        index.getDeletions(),
        index.getKeyWrites(),
        index.getCopiedAt(),
        statistics(index.getStatistics()));
  }

  /** Format 2 kept the id of a serial column's counter beside the rules. */
  private static List<TableRule> rules(CatalogProto.TableIndex index) {
    List<TableRule> rules =
        new ArrayList<>(Lists.transform(index.getRulesList(), RuleMessages::rule));
    if (index.hasCounterId()) {
      TableRule.EarlierSerial serial = TableRule.EarlierSerial.of(rules);
      rules.remove(serial);
      rules.add(
          new TableRule.EarlierSerial(serial.sequence(), serial.owned(), index.getCounterId()));
    }
    return rules;
  }

  private static boolean mayHaveGeographyPolygons(List<Column> columns, boolean hasShapes) {
    int tiled = Column.tiledAmong(columns);
    return tiled >= 0
        && columns.get(tiled).type() == Type.GEOGRAPHY
        && hasShapes
        && !(TypeModifierText.parse(columns.get(tiled)) instanceof TypeModifiers.Shape shape
            && shape.kind() != null
            && WITHOUT_RINGS.contains(shape.kind()));
  }

  private static Part withShapesInDoubt(Part part) {
    GeometrySummary summary = part.geometry();
    return new Part(
        part.id(),
        part.nonce(),
        part.tombstones(),
        part.rows(),
        part.footprint(),
        summary.shapes() == 0 ? summary : summary.withUnboundedBulge());
  }

  static CatalogProto.Statistics message(TableStatistics statistics) {
    CatalogProto.Statistics.Builder message =
        CatalogProto.Statistics.newBuilder().setRows(statistics.rows());
    for (ColumnStatistics column : statistics.columns()) {
      message
          .addColumnsBuilder()
          .setPosition(column.column())
          .setNulls(column.nulls())
          .setCharacters(column.characters())
          .setDistinct(ByteString.copyFrom(column.distinct()))
          .setFrequent(ByteString.copyFrom(column.frequent()))
          .setQuantiles(ByteString.copyFrom(column.quantiles()));
    }
    return message.build();
  }

  static TableStatistics statistics(CatalogProto.Statistics statistics) {
    return new TableStatistics(
        statistics.getRows(),
        statistics.getColumnsList().stream()
            .map(
                column ->
                    new ColumnStatistics(
                        column.getPosition(),
                        column.getNulls(),
                        column.getCharacters(),
                        column.getDistinct().toByteArray(),
                        column.getFrequent().toByteArray(),
                        column.getQuantiles().toByteArray()))
            .toList());
  }

  private static CatalogProto.Column message(Column column, int id) {
    return CatalogProto.Column.newBuilder()
        .setId(id)
        .setName(column.name())
        .setTypeOid(column.type().oid())
        .addAllModifiers(column.modifiers())
        .setNotNull(column.notNull())
        .setSerial(column.serial())
        .setTiling(column.tiling())
        .setCollated(column.collated())
        .build();
  }

  /** Earlier builds could give an array modifiers, which meant nothing and cannot be read. */
  private static Column column(CatalogProto.Column column) {
    Type type =
        Type.withOid(column.getTypeOid()).orElseThrow(() -> EntryFormat.unknown("a column"));
    return new Column(
        column.getName(),
        type,
        type.element() == null ? column.getModifiersList() : List.of(),
        column.getNotNull(),
        column.getSerial(),
        column.getTiling(),
        column.getCollated());
  }

  static CatalogProto.PartRun partRun(List<Part> parts) {
    return CatalogProto.PartRun.newBuilder()
        .addAllParts(Lists.transform(parts, ChunkMessages::message))
        .build();
  }

  static List<Part> parts(CatalogProto.PartRun run) {
    return run.getPartsList().stream().map(ChunkMessages::part).toList();
  }

  private static CatalogProto.Part message(Part part) {
    return CatalogProto.Part.newBuilder()
        .setId(part.id())
        .setNonce(part.nonce())
        .setTombstones(part.tombstones())
        .setRows(part.rows())
        .addAllFootprint(Longs.asList(part.footprint().bounds()))
        .setGeometry(message(part.geometry(), part.rows()))
        .build();
  }

  private static Part part(CatalogProto.Part part) {
    return new Part(
        part.getId(),
        part.getNonce(),
        part.getTombstones(),
        part.getRows(),
        new KeyRanges(Longs.toArray(part.getFootprintList())),
        summary(part.getGeometry(), part.getRows()));
  }

  /** Leaves out what a reader assumes of a summary that lacks it. */
  private static CatalogProto.GeometrySummary message(GeometrySummary summary, long rows) {
    CatalogProto.GeometrySummary.Builder message =
        CatalogProto.GeometrySummary.newBuilder()
            .setMinX(summary.extent().minX())
            .setMinY(summary.extent().minY())
            .setMaxX(summary.extent().maxX())
            .setMaxY(summary.extent().maxY())
            .setHasPoints(summary.points() > 0)
            .setPoints(
                summary.points() == assumedPoints(rows, summary.shapes()) ? 0 : summary.points())
            .addAllPointKeys(bounds(summary.pointKeys(), summary.points() > 0))
            .addAllShapeKeys(bounds(summary.shapeKeys(), summary.shapes() > 0))
            .setHasEmpties(summary.hasEmpties())
            .setShapes(summary.shapes())
            .setGiants(summary.giants())
            .setArea(summary.area())
            .setSpan(summary.span())
            .setBulge(summary.bulge())
            .addAllSrids(summary.srids());
    if (summary.srids().size() > 1) {
      for (Box box : summary.extents().values()) {
        message.addAllExtents(List.of(box.minX(), box.minY(), box.maxX(), box.maxY()));
      }
    }
    for (WideShape wide : summary.widest()) {
      message.addWidestBuilder().setHomeKey(wide.homeKey()).setSpan(wide.span());
    }
    return message.build();
  }

  private static long assumedPoints(long rows, long shapes) {
    return Math.max(1, rows - shapes);
  }

  private static List<Long> bounds(KeyRanges keys, boolean anyRow) {
    return anyRow && keys.equals(KeyRanges.ALL) ? List.of() : Longs.asList(keys.bounds());
  }

  private static KeyRanges keys(List<Long> bounds, boolean anyRow) {
    return anyRow && bounds.isEmpty() ? KeyRanges.ALL : new KeyRanges(Longs.toArray(bounds));
  }

  private static GeometrySummary summary(CatalogProto.GeometrySummary summary, long rows) {
    Box extent =
        new Box(summary.getMinX(), summary.getMinY(), summary.getMaxX(), summary.getMaxY());
    Map<Integer, Box> extents = new TreeMap<>();
    for (int i = 0; i < summary.getSridsCount(); i++) {
      List<Double> box =
          summary.getExtentsCount() == 0
              ? null
              : summary.getExtentsList().subList(4 * i, 4 * i + 4);
      extents.put(
          summary.getSrids(i),
          box == null ? extent : new Box(box.get(0), box.get(1), box.get(2), box.get(3)));
    }
    boolean uncounted = summary.getHasPoints() && summary.getPoints() == 0;
    return new GeometrySummary(
        extent,
        uncounted ? assumedPoints(rows, summary.getShapes()) : summary.getPoints(),
        keys(summary.getPointKeysList(), summary.getHasPoints()),
        summary.getHasEmpties(),
        summary.getShapes(),
        keys(summary.getShapeKeysList(), summary.getShapes() > 0),
        summary.getGiants(),
        summary.getArea(),
        summary.getSpan(),
        summary.getBulge(),
        GeometrySummary.abridged(extents),
        summary.getWidestList().stream()
            .map(wide -> new WideShape(wide.getHomeKey(), wide.getSpan()))
            .toList());
  }

  static CatalogProto.TileRun tileRun(List<Tile> tiles) {
    CatalogProto.TileRun.Builder run = CatalogProto.TileRun.newBuilder();
    Map<String, Integer> workers = new LinkedHashMap<>();
    for (Tile tile : tiles) {
      CatalogProto.TileRun.Tile.Builder message =
          run.addTilesBuilder()
              .setLevel(tile.cell().level())
              .setFirstKey(tile.cell().firstKey())
              .setWeight(tile.weight())
              .setShard(tile.shard())
              .setDearness(tile.dearness() == 1 ? 0 : tile.dearness());
      for (String worker : tile.replicas()) {
        message.addReplicas(workers.computeIfAbsent(worker, _ -> workers.size()));
      }
      for (String worker : tile.readers()) {
        message.addReaders(workers.computeIfAbsent(worker, _ -> workers.size()));
      }
    }
    return run.addAllWorkers(workers.keySet()).build();
  }

  static List<Tile> tiles(CatalogProto.TileRun run) {
    return run.getTilesList().stream()
        .map(
            tile ->
                new Tile(
                    new Cell(tile.getLevel(), tile.getFirstKey()),
                    tile.getWeight(),
                    tile.getDearness() == 0 ? 1 : tile.getDearness(),
                    tile.getShard(),
                    Lists.transform(tile.getReplicasList(), run::getWorkers),
                    Lists.transform(tile.getReadersList(), run::getWorkers)))
        .toList();
  }
}
