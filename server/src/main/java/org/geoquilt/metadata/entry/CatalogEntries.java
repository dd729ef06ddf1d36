package org.geoquilt.metadata.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Where the catalog keeps what in the metadata store, and how it reads and writes messages there.
 */
public record CatalogEntries(MetadataStore store) {
  /** The Identity. */
  public static final String TOP = "/geoquilt";

  /** The Root of the latest version. */
  public static final String HEAD = TOP + "/head";

  /** A Scalar: the next id to hand out. */
  public static final String IDS = TOP + "/ids";

  /** Ephemeral: the Lease of the elected controller. */
  public static final String CONTROLLER = TOP + "/controller";

  /** The Root of each version that is still kept, by number. */
  public static final String VERSIONS = TOP + "/versions";

  /** The immutable chunks that roots point to. */
  public static final String CHUNKS = TOP + "/chunks";

  /** Ephemeral: for each node its Pins. */
  public static final String PINS = TOP + "/pins";

  /** The Lease of each write in progress, by id. It is ephemeral unless it names its owner. */
  public static final String WRITES = TOP + "/writes";

  /** Ephemeral: the Lease of the controller's term, by id. */
  public static final String TERMS = TOP + "/terms";

  /** Each recent Load, by version. */
  public static final String LOADS = TOP + "/loads";

  /** This has the recent loads by label, and the entries of the {@code LabelArchive}. */
  public static final String LABELS = TOP + "/labels";

  /** Each Member that has joined, by name. */
  public static final String MEMBERS = TOP + "/members";

  /** Ephemeral: the members that are up. */
  public static final String ALIVE = TOP + "/alive";

  /** The SequenceCounters, by id. */
  public static final String SEQUENCES = TOP + "/sequences";

  /** Scalars such as settings, by name; also the Starts, the Accounts and the AccountsStamp. */
  public static final String NOTES = TOP + "/notes";

  public static final List<String> DIRECTORIES =
      List.of(
          VERSIONS, CHUNKS, PINS, WRITES, TERMS, LOADS, LABELS, MEMBERS, ALIVE, SEQUENCES, NOTES);

  public static final byte[] NO_DATA = {};

  private static final int MAX_ATTEMPTS = 300;
  private static final int ATTEMPTS_WITHOUT_PAUSE = 3;
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(40);

  /** A record, and the revision of its entry. */
  public record Read<T>(T value, int revision) {
    /** Returns what a read would find after one replacement. */
    public Read<T> replacedBy(T next) {
      return new Read<>(next, StoreOperation.revisionAfter(revision));
    }
  }

  public static String path(String directory, Object name) {
    return directory + "/" + name;
  }

  /** The path for any text, which might otherwise hold a slash or be a dot. */
  public static String escapedPath(String directory, String text) {
    return directory + "/=" + URLEncoder.encode(text, UTF_8);
  }

  public static byte[] encode(MessageLite message) {
    return EntryFormat.encode(message);
  }

  public static CatalogProto.Scalar scalar(long value) {
    return CatalogProto.Scalar.newBuilder().setValue(value).build();
  }

  /** Returns the step that writes an entry, if that is still as it was read, or still absent. */
  public static StoreOperation replacing(
      String path, Optional<? extends Read<?>> before, MessageLite value) {
    return before.isPresent()
        ? new StoreOperation.Replace(path, encode(value), before.get().revision())
        : new StoreOperation.Create(path, encode(value), false);
  }

  public <T> Optional<Read<T>> read(String path, Parser<T> type) {
    return store.read(path).map(entry -> decode(path, entry, type));
  }

  public static <T> Read<T> decode(String path, MetadataStore.Entry entry, Parser<T> type) {
    return new Read<>(EntryFormat.decode(path, entry.data(), type), entry.revision());
  }

  /** The number in an entry that is a scalar. */
  public Optional<Long> number(String path) {
    return value(path, CatalogProto.Scalar.parser()).map(CatalogProto.Scalar::getValue);
  }

  public <T> Optional<T> value(String path, Parser<T> type) {
    return read(path, type).map(Read::value);
  }

  /** The records in a directory, without those that are deleted while it is read. */
  public <T> List<T> values(String directory, Parser<T> type) {
    List<T> values = new ArrayList<>();
    for (String name : store.list(directory)) {
      value(path(directory, name), type).ifPresent(values::add);
    }
    return values;
  }

  /** The records at those of the paths that have one, in the given order. They must be small. */
  public <T> List<T> values(List<String> paths, Parser<T> type) {
    return Streams.zip(
            paths.stream(),
            store.readAll(paths).stream(),
            (path, entry) -> entry.map(found -> EntryFormat.decode(path, found.data(), type)))
        .flatMap(Optional::stream)
        .toList();
  }

  /** The names in a directory of numbers, in order. */
  public List<Long> numbers(String directory) {
    return store.list(directory).stream().map(Long::valueOf).sorted().toList();
  }

  /** Whether the steps are known to have taken effect. */
  public boolean apply(List<StoreOperation> operations) {
    return store.apply(operations) == MetadataStore.Outcome.APPLIED;
  }

  /** Whether a transaction went through, so that reads now see all that came before this call. */
  public boolean catchUp() {
    return apply(List.of(new StoreOperation.Replace(PINS, NO_DATA, StoreOperation.ANY)));
  }

  /**
   * Creates or replaces an entry. After a lost answer it undoes no later call: an entry that has
   * changed has either taken this value, or one that counts as having come after it.
   */
  public void put(String path, MessageLite value) {
    byte[] data = encode(value);
    retryUntil(this::catchUp);
    Optional<Integer> before = revisionOf(path);
    StoreOperation write =
        before.isPresent()
            ? new StoreOperation.Replace(path, data, before.get())
            : new StoreOperation.Create(path, data, false);
    retryUntil(() -> apply(List.of(write)) || (catchUp() && !revisionOf(path).equals(before)));
  }

  private Optional<Integer> revisionOf(String path) {
    return store.read(path).map(entry -> entry.revision());
  }

  /**
   * Creates or replaces an entry that ends with this session. A session that was given up may live
   * on at the servers, and would take an entry with it that had only been replaced.
   *
   * @param owner what the last call for this path returned, or 0
   * @return the session that owns the entry now, unless the store has another by then
   */
  public long putEphemeral(String path, MessageLite value, long owner) {
    byte[] data = encode(value);
    StoreOperation create = new StoreOperation.Create(path, data, true);
    return retry(
        () -> {
          long session = store.session();
          List<StoreOperation> overwrite =
              session != 0 && session == owner
                  ? List.of(new StoreOperation.Replace(path, data, StoreOperation.ANY))
                  : List.of(new StoreOperation.Delete(path, StoreOperation.ANY), create);
          return Optional.of(session).filter(_ -> apply(overwrite) || apply(List.of(create)));
        });
  }

  public static void retryUntil(Supplier<Boolean> attempt) {
    retry(() -> attempt.get() ? Optional.of(true) : Optional.empty());
  }

  /** Repeats an attempt that other writers may get in the way of, until it has a result. */
  public static <T> T retry(Supplier<Optional<T>> attempt) {
    return tryRepeatedly(attempt).orElseThrow(CatalogEntries::tooManyAttempts);
  }

  /** Does the same, but returns nothing once it has made all its attempts. */
  public static <T> Optional<T> tryRepeatedly(Supplier<Optional<T>> attempt) {
    for (int failed = 0; failed < MAX_ATTEMPTS; failed++) {
      Optional<T> result = attempt.get();
      if (result.isPresent()) {
        return result;
      } else if (failed >= ATTEMPTS_WITHOUT_PAUSE) {
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(LONGEST_PAUSE.toNanos()));
      }
    }
    return Optional.empty();
  }

  public static SqlException tooManyAttempts() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "other writers changed the catalog first, " + MAX_ATTEMPTS + " times in a row",
        "Nothing was changed. Try again.",
        null);
  }
}
