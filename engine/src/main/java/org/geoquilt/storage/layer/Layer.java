package org.geoquilt.storage.layer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import java.util.List;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.storage.LayerHeader;
import org.geoquilt.storage.format.NumberPacking;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;

/**
 * Every row and tombstone that a table's changes in an interval of versions have put in some key
 * ranges. A layer without files vouches that there were none.
 *
 * <p>The layer of a single change consists of the segments that its load wrote. They were written
 * before their version was known, so the header comes from the catalog. A merged layer has one file
 * of rows and one of tombstones, which store the header and each row's version.
 */
public record Layer(
    KeyRanges keys, LayerHeader header, List<SegmentFile> rows, List<SegmentFile> tombstones) {
  public Layer {
    rows = List.copyOf(rows);
    tombstones = List.copyOf(tombstones);
    for (SegmentFile file : Iterables.concat(rows, tombstones)) {
      checkArgument(file.coverage().contains(keys), "a file lacks some of the layer's keys");
    }
  }

  /** The layer that these two files were written as. One file alone says nothing. */
  public static Layer ofMerged(SegmentFile rows, SegmentFile tombstones) {
    checkArgument(
        rows.schema().layer().isPresent()
            && rows.schema().layer().equals(tombstones.schema().layer())
            && rows.identity().equals(tombstones.identity())
            && rows.coverage().equals(tombstones.coverage()),
        "the files are not of one layer");
    return new Layer(
        rows.coverage(), rows.schema().layer().orElseThrow(), List.of(rows), List.of(tombstones));
  }

  /** The version that added each row or tombstone of one of this layer's files. */
  public Numbers versions(SegmentFile file) {
    return file.schema().layer().isPresent()
        ? file.fields().number(SegmentFields.values(file.schema().types().size() - 1))
        : constant(header.through());
  }

  static Numbers constant(long value) {
    return new NumberPacking.Computed(value, value, _ -> value);
  }
}
