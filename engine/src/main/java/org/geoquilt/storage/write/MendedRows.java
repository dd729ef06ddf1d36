package org.geoquilt.storage.write;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.geoquilt.storage.Segment.RUN_ROWS;
import static org.geoquilt.storage.format.SegmentFields.FOOTPRINT;
import static org.geoquilt.storage.format.SegmentFields.FORM;
import static org.geoquilt.storage.format.SegmentFields.FRAGMENTS;
import static org.geoquilt.storage.format.SegmentFields.HOME_KEY;
import static org.geoquilt.storage.format.SegmentFields.MIN_X;
import static org.geoquilt.storage.format.SegmentFields.MIN_Y;
import static org.geoquilt.storage.format.SegmentFields.ROW_ID;
import static org.geoquilt.storage.format.SegmentFields.SHAPE;
import static org.geoquilt.storage.write.DamagedCopy.tryRead;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.data.type.StoredColumnIds;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.storage.format.Blobs;
import org.geoquilt.storage.format.Blocks;
import org.geoquilt.storage.format.FragmentPatchwork;
import org.geoquilt.storage.format.NumberPacking;
import org.geoquilt.storage.format.Numbers;
import org.geoquilt.storage.format.SegmentFields;
import org.geoquilt.storage.format.SegmentFile;
import org.geoquilt.storage.format.SoundBytes;

/**
 * The rows of a damaged segment, in which each value that lies in a bad block is read from another
 * file of the part, or from the sound sectors of several. One that has no good copy fails with
 * XX001. For one thread.
 */
final class MendedRows {
  /** So many rows are looked for in another file at once. */
  private static final int CHUNK = 512 * RUN_ROWS;

  private interface Read<T> {
    T from(SegmentFields fields, int row);
  }

  /** Where a file has a row. */
  private record Place(DamagedCopy copy, int row) {
    <T> Optional<T> read(Read<T> read) {
      return tryRead(() -> read.from(copy.file.fields(), row));
    }
  }

  private final DamagedCopy own;
  private final List<DamagedCopy> others;
  private final TieBreaks ties;

  // Of the rows in one chunk: their places in it by their ids, and where other files have them.
  private int chunk = -1;
  private final Long2IntMap places = new Long2IntOpenHashMap();
  private final Map<DamagedCopy, int[]> elsewhere = new HashMap<>();

  MendedRows(DamagedCopy own, List<DamagedCopy> others, TieBreaks ties) {
    this.own = own;
    this.others = others;
    this.ties = ties;
  }

  /**
   * As fields, in which a giant has at least its fragments at these keys.
   *
   * @param rowAt for each row of the fields, its number in the damaged segment
   */
  SegmentFields fields(KeyRanges keys, IntUnaryOperator rowAt) {
    SegmentFields stored = own.file.fields();
    return new SegmentFields(
        IntStream.range(0, stored.numbers().size()).mapToObj(f -> numbers(f, rowAt)).toList(),
        IntStream.range(0, stored.blobs().size()).mapToObj(f -> blobs(f, keys, rowAt)).toList());
  }

  /** Only the filler of a NULL can differ between files, and so lie outside the bounds. */
  private Numbers numbers(int field, IntUnaryOperator rowAt) {
    long least = own.file.fields().number(field).least();
    long greatest = own.file.fields().number(field).greatest();
    return new NumberPacking.Computed(
        least, greatest, at -> Math.clamp(number(field, rowAt.applyAsInt(at)), least, greatest));
  }

  private Blobs blobs(int field, KeyRanges keys, IntUnaryOperator rowAt) {
    Blobs stored = own.file.fields().blob(field);
    return new Blobs() {
      @Override
      public boolean isBlank() {
        return stored.isBlank();
      }

      @Override
      public MemorySegment get(int at) {
        int row = rowAt.applyAsInt(at);
        return tryRead(() -> stored.get(row)).orElseGet(() -> borrowBlob(field, row, keys));
      }
    };
  }

  private long number(int field, int row) {
    return field == ROW_ID
        ? own.rowId(row).orElseThrow(this::lost)
        : tryRead(() -> own.file.fields().number(field).get(row))
            .orElseGet(() -> borrowNumber(field, row));
  }

  private long borrowNumber(int field, int row) {
    if (field == HOME_KEY && number(FORM, row) <= SpatialForm.POINT.code()) {
      return SegmentFile.keyOfPoint(
          Double.longBitsToDouble(number(MIN_X, row)),
          Double.longBitsToDouble(number(MIN_Y, row)),
          number(ROW_ID, row));
    }
    int column = SegmentFields.columnOfNumber(field);
    boolean isVersion = column == own.file.storedColumns();
    Read<Long> read =
        (fields, at) -> (isVersion ? fields.numbers().getLast() : fields.number(field)).get(at);
    Predicate<SegmentFile> hasIt =
        isVersion ? this::hasSameVersions : file -> hasColumn(file, column);
    return borrow(row, hasIt, read)
        .orElseGet(() -> vote(new TieBreaks.Field(false, field), row, guesses(row, hasIt, read)));
  }

  /**
   * Whether a file has the damaged one's column, which is negative for a row's id and place. A file
   * may be older than the column, or have a lost one in its position.
   */
  private boolean hasColumn(SegmentFile file, int column) {
    if (column < 0) {
      return true;
    }
    StoredColumnIds ids = own.file.schema().ids();
    boolean isOfSameStorage = hasSameVersions(file) || file.identity().nonce() == ids.storage();
    return column < file.storedColumns()
        && file.schema().types().get(column) == own.file.schema().types().get(column)
        && (!isOfSameStorage
            || Objects.equals(
                ids.byPosition().get(column), file.schema().ids().byPosition().get(column)));
  }

  /** A load's file has no versions, and an appended table's merged file has that table's. */
  private boolean hasSameVersions(SegmentFile file) {
    return file.schema().layer().isPresent()
        && file.identity().nonce() == own.file.identity().nonce();
  }

  /** Files differ only in what they have of a giant's shape. */
  private MemorySegment borrowBlob(int field, int row, KeyRanges keys) {
    Predicate<SegmentFile> hasIt = file -> hasColumn(file, field - SegmentFields.objects(0));
    if (field == FRAGMENTS) {
      return isGiant(row) ? borrowFragments(row, keys) : BlobBuffer.EMPTY;
    } else if (field == FOOTPRINT && !isGiant(row)) {
      return BlobBuffer.EMPTY;
    } else if (field == SHAPE && isGiant(row)) {
      long home = number(HOME_KEY, row);
      hasIt = file -> file.coverage().contains(home);
    }
    return borrowBlob(field, row, hasIt);
  }

  private MemorySegment borrowBlob(int field, int row, Predicate<SegmentFile> hasIt) {
    return borrow(row, hasIt, (fields, at) -> fields.blob(field).get(at))
        .orElseGet(() -> patchBlob(field, row, hasIt));
  }

  /** For a value that every file has damaged. Where no sector of it is sound, any guesses vote. */
  private MemorySegment patchBlob(int field, int row, Predicate<SegmentFile> hasIt) {
    List<SoundBytes> copies =
        places(row, hasIt)
            .flatMap(
                place -> place.read((fields, at) -> fields.blob(field).soundBytes(at)).stream())
            .toList();
    SoundBytes sound = copies.isEmpty() ? SoundBytes.of(BlobBuffer.EMPTY) : copies.getFirst();
    if (!copies.isEmpty()
        && copies.stream().allMatch(sound::fillFrom)
        && sound.whole().isPresent()) {
      return sound.whole().get();
    }
    List<byte[]> guesses =
        guesses(row, hasIt, (fields, at) -> sound.correct(fields.blob(field).get(at)));
    List<ByteBuffer> votes =
        SoundBytes.majority(guesses).map(List::of).orElse(guesses).stream()
            .map(ByteBuffer::wrap)
            .toList();
    return MemorySegment.ofBuffer(vote(new TieBreaks.Field(true, field), row, votes));
  }

  private boolean isGiant(int row) {
    return number(FORM, row) == SpatialForm.GIANT.code();
  }

  private MemorySegment borrowFragments(int row, KeyRanges keys) {
    KeyRanges open =
        tryRead(() -> blobs(FOOTPRINT, keys, at -> at).get(row))
            .map(footprint -> keys.intersection(new KeyRanges(footprint.toArray(Blocks.LONG))))
            .orElse(keys);
    return FragmentPatchwork.of(fragmentsIn(row, open), open)
        .orElseGet(() -> guessFragments(row, open));
  }

  private List<FragmentPatchwork.Copy> fragmentsIn(int row, KeyRanges keys) {
    List<FragmentPatchwork.Copy> copies = new ArrayList<>();
    for (DamagedCopy copy : Iterables.concat(others, List.of(own))) {
      int at = keys.intersects(copy.file.coverage()) ? find(row, copy) : DamagedCopy.UNKNOWN;
      Optional<SoundBytes> bytes =
          switch (at) {
            case DamagedCopy.UNKNOWN -> Optional.empty();
            case DamagedCopy.ABSENT ->
                Optional.of(SoundBytes.of(BlobBuffer.EMPTY))
                    .filter(_ -> own.isReplicaOf(copy.file));
            default -> tryRead(() -> copy.file.fields().blob(FRAGMENTS).soundBytes(at));
          };
      bytes.ifPresent(some -> copies.add(new FragmentPatchwork.Copy(copy.file.coverage(), some)));
    }
    return copies;
  }

  /** From as many files as it takes to cover the keys. Some may come twice. */
  private MemorySegment guessFragments(int row, KeyRanges keys) {
    KeyRanges open = keys;
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    for (DamagedCopy other : others) {
      int at = open.intersects(other.file.coverage()) ? find(row, other) : DamagedCopy.UNKNOWN;
      Optional<MemorySegment> fragments =
          switch (at) {
            case DamagedCopy.UNKNOWN -> Optional.empty();
            case DamagedCopy.ABSENT ->
                Optional.of(BlobBuffer.EMPTY).filter(_ -> own.isReplicaOf(other.file));
            default ->
                tryRead(() -> other.file.fields().blob(FRAGMENTS).get(at))
                    .or(() -> other.guess(fields -> fields.blob(FRAGMENTS).get(at)));
          };
      if (fragments.isPresent()) {
        all.writeBytes(fragments.get().toArray(JAVA_BYTE));
        open = open.minus(other.file.coverage());
      }
    }
    return open.isEmpty()
        ? MemorySegment.ofArray(all.toByteArray())
        : own.guess(fields -> fields.blob(FRAGMENTS).get(row)).orElseThrow(this::lost);
  }

  /** In the other files, and then in its own. They are searched only as far as is needed. */
  private Stream<Place> places(int row, Predicate<SegmentFile> hasIt) {
    return Stream.concat(others.stream(), Stream.of(own))
        .filter(copy -> hasIt.test(copy.file))
        .map(copy -> new Place(copy, find(row, copy)))
        .filter(place -> place.row >= 0);
  }

  private <T> Optional<T> borrow(int row, Predicate<SegmentFile> hasIt, Read<T> read) {
    return places(row, hasIt).flatMap(place -> place.read(read).stream()).findFirst();
  }

  private <T> List<T> guesses(int row, Predicate<SegmentFile> hasIt, Read<T> read) {
    return places(row, file -> file == own.file || hasIt.test(file))
        .flatMap(place -> place.copy.guess(fields -> read.from(fields, place.row)).stream())
        .toList();
  }

  private <T> T vote(TieBreaks.Field field, int row, List<T> guesses) {
    Multiset<T> votes = LinkedHashMultiset.create(guesses);
    int most = votes.stream().mapToInt(votes::count).max().orElseThrow(this::lost);
    List<T> best = votes.elementSet().stream().filter(one -> votes.count(one) == most).toList();
    return best.size() == 1
        ? best.getFirst()
        : ties.choose(field, row, best.getFirst(), best.getLast());
  }

  /** The number that a row has in a file. */
  private int find(int row, DamagedCopy other) {
    if (other == own) {
      return row;
    } else if (own.rowId(row).isEmpty()) {
      throw lost();
    }
    int first = row - row % CHUNK;
    int count = Math.min(CHUNK, own.file.rows() - first);
    if (chunk != row / CHUNK) {
      chunk = row / CHUNK;
      elsewhere.clear();
      places.clear();
      IntStream.range(0, count)
          .forEach(place -> own.rowId(first + place).ifPresent(id -> places.put((long) id, place)));
    }
    if (!elsewhere.containsKey(other)) {
      int[] found = new int[count];
      int firstRun = first / RUN_ROWS;
      other.find(places, own.keyFrom(firstRun), own.keyBefore(firstRun + CHUNK / RUN_ROWS), found);
      elsewhere.put(other, found);
    }
    return elsewhere.get(other)[row - first];
  }

  private SqlException lost() {
    return own.file.blocks().corruption("a value in a bad block has no other copy");
  }
}
