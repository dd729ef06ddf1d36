package org.geoquilt.storage;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.StoredValues;
import org.geoquilt.data.type.StoredColumnIds;
import org.geoquilt.data.type.Type;

/**
 * A column that was added to a table without a rewrite. The segments that were written before lack
 * it, and their rows all have one value in it, as PostgreSQL's {@code attmissingval} gives them.
 *
 * @param value in PostgreSQL's binary form, as hexadecimal digits; empty for NULL
 * @param storage the storage to which it was added. An append hands the column on to another
 * @param id is drawn at random, so that not even a catalog that has gone back gives it out again.
 *     It is {@link #NO_ID} if release 0.3 added the column
 */
public record AddedColumn(int position, Type type, Optional<String> value, long storage, long id) {
  public static final long NO_ID = 0;

  /** Returns a column that has no id yet. */
  public static AddedColumn of(int position, Type type, Object value) {
    return new AddedColumn(
        position,
        type,
        Optional.ofNullable(value)
            .map(given -> HexFormat.of().formatHex(BinaryFormat.write(type, given))),
        0,
        NO_ID);
  }

  /** Returns this column with a new id, as one of this storage. */
  public AddedColumn addedTo(long owner) {
    return new AddedColumn(
        position, type, value, owner, new SecureRandom().nextLong(NO_ID + 1, Long.MAX_VALUE));
  }

  /** Whether the segments of this storage know the column by its id. */
  public boolean wasAddedTo(long owner) {
    return id != NO_ID && storage == owner;
  }

  /** Returns the ids for a segment of a storage that has these added columns. */
  public static StoredColumnIds idsIn(long storage, List<AddedColumn> added) {
    return new StoredColumnIds(
        storage,
        added.stream()
            .filter(column -> column.wasAddedTo(storage))
            .collect(Collectors.toMap(AddedColumn::position, AddedColumn::id)));
  }

  /** Whether a segment with these ids has another column at this one's position. */
  public boolean differsFrom(StoredColumnIds stored) {
    return wasAddedTo(stored.storage()) && stored.byPosition().getOrDefault(position, id) != id;
  }

  /** Returns the value as a vector holds it, or null. */
  public Object decodedValue() {
    return value
        .map(HexFormat.of()::parseHex)
        .map(bytes -> StoredValues.decode(type, bytes, 0, bytes.length))
        .orElse(null);
  }
}
