package org.geoquilt.cluster.write.search;

import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Part;
import org.geoquilt.catalog.Table;
import org.geoquilt.cluster.write.search.KeySearch.Wanted;
import org.geoquilt.data.order.ValueOrder;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.HeapSize;
import org.geoquilt.data.vector.Vector;

/**
 * The hashes of the keys that a load has written to one table, at the gateway. They let most
 * statements prove their keys new without sending any row to the workers, and often without a
 * query.
 *
 * <p>Like a Bloom filter, it only rules duplicates out. It keeps the hashes of rows that were
 * deleted or rolled back, and a match costs an exact search.
 */
public final class KeyFilter {
  /** Every filter has room for so many hashes. More need a share of the gateway's heap. */
  private static final int ASSURED_HASHES = 1 << 12;

  private static final int MAX_HASHES = 1 << 20;
  private static final long BYTES_PER_HASH = 2L * Long.BYTES;

  /** A statement's keys go to the workers with the query, if they are no larger than this. */
  private static final long MAX_LISTED_BYTES = 256 << 10;

  /** Reading so many keys into the filter costs about as much as one probe of the workers. */
  private static final long KEYS_PER_PROBE = 8192;

  /** Reading more keys than this would hold up one statement for seconds. */
  private static final long MAX_SUMMARIZED_KEYS = 1 << 24;

  /** The values of a key's first column in some stored rows. */
  private record Span(KnownRows rows, LongSummaryStatistics values) {}

  /** The keys of stored rows that are too many for {@link #hashes}. */
  private record Summary(KnownRows rows, KeyBloomFilter keys) {
    static final Summary NONE = new Summary(KnownRows.NONE, new KeyBloomFilter(0));
  }

  private final LongPredicate grantsBytes;
  private LongOpenHashSet hashes = new LongOpenHashSet();
  private int capacity = ASSURED_HASHES;

  /** Whether it has the keys of all the load's own rows, but for those of {@link #earlierParts}. */
  private boolean complete = true;

  /** The ids of the parts that the load had when the filter was last emptied. */
  private Set<Long> earlierParts = Set.of();

  /** The stored rows whose keys were read into it. */
  private KnownRows read = KnownRows.NONE;

  private final Map<UniqueKey, Span> spans = new HashMap<>();
  private Summary summary = Summary.NONE;
  private int generation;
  private long probes;

  /** The keys of the statement at hand, unless they are too many. */
  private final Map<UniqueKey, List<Batch>> listed = new HashMap<>();

  private long statementBytes;
  private long statementRows;
  private boolean matched;

  /** {@code grantsBytes} is asked for more of the heap. */
  public KeyFilter(LongPredicate grantsBytes) {
    this.grantsBytes = grantsBytes;
  }

  /** Adds rows of the statement at hand, with all the table's columns. */
  public void add(List<UniqueKey> keys, Batch rows) {
    statementRows += rows.size();
    for (UniqueKey key : keys) {
      Batch values = rows.select(key.positions());
      if (statementBytes <= MAX_LISTED_BYTES) {
        values = values.flat();
        statementBytes += HeapSize.of(values);
        listed.computeIfAbsent(key, _ -> new ArrayList<>()).add(values);
      }
      if (complete && hasRoomFor(rows.size())) {
        addHashes(key, values);
      } else {
        complete = false;
      }
    }
  }

  /** Says that the statement at hand has rows which the filter was not given. */
  public void addUnknown() {
    complete = false;
    statementBytes = MAX_LISTED_BYTES + 1;
  }

  private boolean hasRoomFor(long more) {
    long wanted = hashes.size() + more;
    while (capacity < wanted
        && wanted <= MAX_HASHES
        && grantsBytes.test(capacity * BYTES_PER_HASH)) {
      capacity *= 2;
    }
    return wanted <= capacity;
  }

  private void addHashes(UniqueKey key, Batch values) {
    forEachHash(key, values, hash -> matched |= !hashes.add(hash));
  }

  private static void forEachHash(UniqueKey key, Batch values, LongConsumer action) {
    for (int row = 0; row < values.size(); row++) {
      if (!hasNull(values, row)) {
        action.accept(hash(key, values, row));
      }
    }
  }

  /** Equal keys have equal hashes. Short codes would often share the 32 bits of a Java string. */
  static long hash(UniqueKey key, Batch values, int row) {
    long hash = key.positions().hashCode();
    for (int column = 0; column < key.types().size(); column++) {
      hash =
          combine(
              hash,
              bitsOf(ValueOrder.key(key.types().get(column), values.column(column).get(row))));
    }
    return hash;
  }

  private static long combine(long hash, long bits) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(hash) + bits);
  }

  /** The hashes also name locks, so different keys must almost never share one. */
  private static long bitsOf(Object value) {
    return switch (value) {
      case Long number -> number;
      case ByteBuffer bytes -> Hashing.murmur3_128().hashBytes(bytes.duplicate()).asLong();
      case List<?> elements ->
          elements.stream()
              .mapToLong(KeyFilter::bitsOf)
              .reduce(elements.size() + 1L, KeyFilter::combine);
      case null, default ->
          Hashing.murmur3_128().hashUnencodedChars(String.valueOf(value)).asLong()
              + (value == null ? 1 : 0);
    };
  }

  static boolean hasNull(Batch values, int row) {
    for (Vector column : values.columns()) {
      if (column.isNull(row)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the table's rows whose keys this filter lacks. Its pending parts are the load's own.
   */
  public Table unknownAmong(Table table) {
    return read.removeFrom(
        table.withPending(
            table.pending().stream().filter(part -> earlierParts.contains(part.id())).toList()));
  }

  /** Whether the statement's keys may repeat any that the filter has, or should have. */
  public boolean hasMatch() {
    return matched || !complete;
  }

  /**
   * Whether these stored rows may have one of the statement's keys. It probes them until the probes
   * have cost as much as reading their keys would, and then reads those.
   */
  public boolean mayOccurIn(Table all, List<UniqueKey> keys, Function<UniqueKey, KeySearch> in) {
    boolean notInSummary =
        statementBytes <= MAX_LISTED_BYTES && keys.stream().noneMatch(this::summaryMayHave);
    Table rows = notInSummary ? summary.rows.removeFrom(all) : all;
    if (rows.log().isEmpty()) {
      return false;
    }
    long stored = rows.rows();
    if (stored <= probes * KEYS_PER_PROBE + statementRows && hasRoomFor(stored * keys.size())) {
      keys.forEach(key -> in.apply(key).read(rows, values -> addHashes(key, values.flat())));
      read = read.plus(rows);
      probes = 0;
      return matched;
    }
    if (statementBytes > MAX_LISTED_BYTES) {
      return true;
    }
    if (notInSummary && stored <= probes * KEYS_PER_PROBE && stored * keys.size() > MAX_HASHES) {
      summarize(all, keys, in);
    }
    return keys.stream().anyMatch(key -> probe(in.apply(key), rows));
  }

  private boolean summaryMayHave(UniqueKey key) {
    Batch values = listed(key).keys();
    return IntStream.range(0, values.size())
        .anyMatch(row -> !hasNull(values, row) && summary.keys.mayContain(hash(key, values, row)));
  }

  private void summarize(Table rows, List<UniqueKey> keys, Function<UniqueKey, KeySearch> in) {
    long count = keys.size() * rows.rows();
    if (count <= MAX_SUMMARIZED_KEYS && grantsBytes.test(KeyBloomFilter.bytesFor(count))) {
      KeyBloomFilter filter = new KeyBloomFilter(count);
      for (UniqueKey key : keys) {
        in.apply(key).read(rows, values -> forEachHash(key, values.flat(), filter::add));
      }
      summary = new Summary(KnownRows.NONE.plus(rows), filter);
      probes = 0;
    }
  }

  /** New ids mostly lie beyond all that are stored, which needs no query once that is known. */
  private boolean probe(KeySearch search, Table rows) {
    Wanted.Listed wanted = listed(search.key());
    if (search.key().types().getFirst().isInteger()) {
      Span stored = spans.get(search.key());
      if (stored != null && stored.rows.removeFrom(rows).log().isEmpty()) {
        LongSummaryStatistics own = KeySearch.span(wanted.keys().column(0));
        if (own.getMin() > stored.values.getMax() || own.getMax() < stored.values.getMin()) {
          return false;
        }
      } else if (probes > 0 && Long.bitCount(probes) == 1) {
        // It is asked for ever more rarely, since other loads may keep outdating it.
        spans.put(search.key(), new Span(KnownRows.NONE.plus(rows), search.span(rows)));
      }
    }
    probes++;
    return search.findsAny(wanted, rows);
  }

  private Wanted.Listed listed(UniqueKey key) {
    return new Wanted.Listed(Batch.concat(key.types(), listed.getOrDefault(key, List.of())));
  }

  /** Values among which are all those of the statement, given the load's parts of rows. */
  public Wanted statementKeys(UniqueKey key, List<Part> own) {
    return statementBytes <= MAX_LISTED_BYTES
        ? listed(key)
        : new Wanted.Stored(own.stream().filter(p -> !earlierParts.contains(p.id())).toList());
  }

  /** Starts afresh if it is incomplete. All the load's rows must be in these parts. */
  public void completeWith(List<Part> own) {
    if (!complete) {
      hashes = new LongOpenHashSet();
      read = KnownRows.NONE;
      earlierParts = Set.copyOf(own.stream().map(Part::id).toList());
      complete = true;
      generation++;
    }
  }

  public void endStatement() {
    listed.clear();
    statementBytes = 0;
    statementRows = 0;
    matched = false;
  }

  /** Makes the next statement search exactly, and start the filter afresh. */
  public void invalidate() {
    summary = Summary.NONE;
    complete = false;
    generation++;
  }

  /**
   * Returns what to run after a rollback to this point. That may take rows out of a part and back
   * into a sorter, so the filter must not have been emptied meanwhile.
   */
  public Runnable savepoint() {
    int then = generation;
    boolean midStatement = statementRows > 0 || statementBytes > 0;
    return () -> {
      if (midStatement) {
        abandon();
        addUnknown();
      } else if (generation != then) {
        abandon();
      } else {
        endStatement();
      }
    };
  }

  /** Ends the statement at hand, and forgets which parts it has seen. */
  public void abandon() {
    endStatement();
    earlierParts = Set.of();
    invalidate();
  }
}
