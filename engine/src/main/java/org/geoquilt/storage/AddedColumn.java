package org.geoquilt.storage;

import java.util.HexFormat;
import java.util.Optional;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.StoredValues;
import org.geoquilt.data.type.Type;

/**
 * A column that was added to a table without a rewrite. The segments that were written before lack
 * it, and their rows all have one value in it, as PostgreSQL's {@code attmissingval} gives them.
 *
 * @param value in PostgreSQL's binary form, as hexadecimal digits; empty for NULL
 */
public record AddedColumn(int position, Type type, Optional<String> value) {
  public static AddedColumn of(int position, Type type, Object value) {
    return new AddedColumn(
        position,
        type,
        Optional.ofNullable(value)
            .map(given -> HexFormat.of().formatHex(BinaryFormat.write(type, given))));
  }

  /** Returns the value as a vector holds it, or null. */
  public Object decodedValue() {
    return value
        .map(HexFormat.of()::parseHex)
        .map(bytes -> StoredValues.decode(type, bytes, 0, bytes.length))
        .orElse(null);
  }
}
