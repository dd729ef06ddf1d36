package org.geoquilt.metadata.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Table;
import org.geoquilt.data.format.TextFormat;
import org.geoquilt.data.type.Geometries;
import org.geoquilt.data.type.Type;
import org.geoquilt.geometry.Geodesy;
import org.geoquilt.geometry.GeometrySummary;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.Presence;
import org.geoquilt.metadata.proto.CatalogProto;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Geometry;

class ChunkMessagesTest {
  @Test
  void giantGeographiesThatWereStoredUnexaminedMayLieAnywhere() {
    Geometry giant = Geometries.point(5, 5, 4326).buffer(1, 300);
    GeometrySummary summary = GeometrySummary.of(giant, Presence.of(giant, 1));
    List<Part> parts = List.of(new Part(1, false, 1, KeyRanges.ALL, summary));

    Table old = ChunkMessages.table(index(Type.GEOGRAPHY).build(), List.of(), parts);
    assertThat(old.geometry().bulge()).isEqualTo(Geodesy.UNBOUNDED);
    assertThat(old.geometry())
        .usingRecursiveComparison()
        .ignoringFields("bulge")
        .isEqualTo(summary);
    assertThat(ChunkMessages.table(index(Type.GEOMETRY).build(), List.of(), parts).pending())
        .isEqualTo(parts);
    assertThat(
            ChunkMessages.table(ChunkMessages.tableIndex(old, List.of()), List.of(), parts)
                .pending())
        .isEqualTo(parts);
  }

  /** Earlier builds summed up such a polygon as they did its shell. */
  @Test
  void soMayThoseThatWereStoredWithAHoleBesideTheirShell() {
    String rings = "POLYGON((0 0,0.1 0,0.1 0.1,0 0.1,0 0)%s)";
    Geometry shell = (Geometry) TextFormat.parse(Type.GEOGRAPHY, rings.formatted(""));
    Geometry whole =
        (Geometry)
            TextFormat.parse(
                Type.GEOGRAPHY, rings.formatted(",(11 1,11.1 1,11.1 1.1,11 1.1,11 1)"));
    GeometrySummary summary = GeometrySummary.of(shell, Presence.of(shell, 1));
    List<Part> parts = List.of(new Part(1, false, 1, KeyRanges.ALL, summary));

    assertThat(
            ChunkMessages.table(index(Type.GEOGRAPHY).build(), List.of(), parts).geometry().bulge())
        .as("how far searches reach")
        .isGreaterThanOrEqualTo(Geodesy.bulge(whole));

    CatalogProto.TableIndex.Builder ofLines = index(Type.GEOGRAPHY);
    ofLines.getColumnsBuilder(0).addModifiers("LineString");
    assertThat(ChunkMessages.table(ofLines.build(), List.of(), parts).pending()).isEqualTo(parts);
  }

  @Test
  void anArrayThatWasStoredWithModifiersHasNone() {
    CatalogProto.TableIndex.Builder stored = index(Type.NUMERIC.array());
    stored.getColumnsBuilder(0).addModifiers("4").addModifiers("1");
    assertThat(
            ChunkMessages.table(stored.build(), List.of(), List.of())
                .columns()
                .getFirst()
                .modifiers())
        .isEmpty();
  }

  private static CatalogProto.TableIndex.Builder index(Type type) {
    return CatalogProto.TableIndex.newBuilder()
        .setName("coasts")
        .addColumns(CatalogProto.Column.newBuilder().setName("g").setTypeOid(type.oid()));
  }
}
