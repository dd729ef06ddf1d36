package org.geoquilt.fuzz;

import com.google.common.io.Resources;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.geoquilt.data.type.Type;
import org.geoquilt.storage.format.SegmentTarget;

/** Something that must answer any bytes with a result or a clean error, soon and in little room. */
public interface Target extends AutoCloseable {
  static Map<String, Supplier<Target>> all() {
    return Map.ofEntries(
        Map.entry("login", LoginTarget::new),
        Map.entry("protocol", ProtocolTarget::new),
        Map.entry("sql", SqlTarget::new),
        Map.entry("literals", LiteralTarget::new),
        Map.entry("wkb", () -> new ValueTarget(List.of(Type.GEOMETRY, Type.GEOGRAPHY), true)),
        Map.entry("wkt", () -> new ValueTarget(List.of(Type.GEOMETRY, Type.GEOGRAPHY), false)),
        Map.entry("binary", () -> new ValueTarget(ValueTarget.OTHER_TYPES, true)),
        Map.entry("text", () -> new ValueTarget(ValueTarget.OTHER_TYPES, false)),
        Map.entry("csv", () -> new FileTarget("", "plots.csv")),
        Map.entry("geojson", () -> new FileTarget("{", "plots-3857.geojson")),
        Map.entry("flatgeobuf", () -> new FileTarget("fgb\3", "plots-3857.fgb")),
        Map.entry(
            "geoparquet", () -> new FileTarget("PAR1", "plots-3857.parquet", "kinds.parquet")),
        Map.entry("segment", SegmentTarget::new));
  }

  /** Good inputs, from which the fuzzer starts. */
  List<byte[]> seeds() throws IOException;

  /** Throws unless the input was accepted, or refused as it should be. */
  void run(byte[] input) throws IOException;

  @Override
  default void close() throws IOException {}

  static byte[] resource(String name) throws IOException {
    return Resources.toByteArray(Resources.getResource("org/geoquilt/" + name));
  }
}
