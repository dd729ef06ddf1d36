package org.geoquilt.metadata.audit;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.storage.disk.Volume;

/**
 * The records of {@code system.audit}. A change stores its records as a <em>batch</em> in the very
 * transaction of the metadata store that commits it. Logins and reads commit nothing, so {@link
 * AuditWriter} stores their batches. The controller moves batches into numbered <em>pages</em> of
 * one kind each, and thins those out by {@link AuditShares}. Thread-safe.
 */
public final class AuditLog {
  /** So often does a gateway try again to store records that the catalog did not take. */
  public static final Duration FLUSH_PAUSE = Duration.ofSeconds(3);

  private static final Duration READ_WAIT = Duration.ofSeconds(30);
  private static final String BATCH = "audit-batch-";
  private static final String PAGE = "audit-page-";
  private static final int PAGE_BYTES = 64 << 10;
  private static final int PAGES_OF_A_KIND = 16;

  /** A batch must fit into a commit, so the records beyond this size keep only their names. */
  private static final int BATCH_BYTES = 128 << 10;

  /** Beyond so many characters of such names, records are only counted. */
  private static final int LISTED_CHARACTERS = 512 << 10;

  /** A backup holds no longer field than 10,000 characters. */
  private static final int LISTING_CHARACTERS = 8000;

  private static final int BATCHES_A_MOVE = 500;

  private final CatalogEntries entries;
  private final AuditWriter writer;
  private volatile Optional<AuditSpool> spool = Optional.empty();

  public AuditLog(CatalogEntries entries) {
    this.entries = entries;
    writer = new AuditWriter(entries);
  }

  /**
   * Keeps in this directory the records that wait for the catalog, so that they outlive a crash.
   */
  public void spoolTo(Volume volume) {
    spool = Optional.of(new AuditSpool(volume, writer));
  }

  /** Returns the step that stores the records, or no step if there are none. */
  public static List<StoreOperation> store(List<AuditEvent> events) {
    List<AuditEvent> whole = new ArrayList<>();
    Map<Object, List<AuditEvent>> listings = new LinkedHashMap<>();
    long bytes = 0;
    long listed = 0;
    for (AuditEvent event : AuditEvent.fold(events)) {
      bytes += event.bytes();
      if (bytes <= BATCH_BYTES) {
        whole.add(event);
      } else {
        listed = Math.min(LISTED_CHARACTERS, listed + lengthInListing(event));
        listings
            .computeIfAbsent(
                List.of(
                    event.kind(),
                    event.user(),
                    event.role(),
                    event.action(),
                    listed / LISTING_CHARACTERS),
                _ -> new ArrayList<>())
            .add(listed < LISTED_CHARACTERS ? event : event.abridged());
      }
    }
    listings.values().forEach(alike -> whole.add(AuditEvent.listing(alike)));
    return whole.isEmpty()
        ? List.of()
        : List.of(new StoreOperation.Create(path(BATCH + UUID.randomUUID()), encode(whole), false));
  }

  private static int lengthInListing(AuditEvent event) {
    return event.object().length() + ", ".length();
  }

  /** Fails with 54000 if some of a transaction's records might not name their objects. */
  public static void checkCanName(List<AuditEvent> events) {
    if (events.stream().mapToLong(AuditLog::lengthInListing).sum() >= LISTED_CHARACTERS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the transaction makes more changes than the audit can record",
          "Commit more often.",
          null);
    }
  }

  /** Adds the records of a backup, but for those that are here already. */
  public void restore(List<AuditEvent> events) {
    Function<AuditEvent, List<Object>> identity =
        event ->
            List.of(
                event.kind(),
                event.user(),
                event.role(),
                event.action(),
                event.object(),
                event.detail(),
                event.first());
    CatalogEntries.retryUntil(
        () -> {
          Set<List<Object>> known = all().stream().map(identity).collect(Collectors.toSet());
          for (List<AuditEvent> page :
              paginate(
                  events.stream()
                      .filter(event -> !known.contains(identity.apply(event)))
                      .toList())) {
            if (!entries.apply(store(page))) {
              return false;
            }
          }
          return true;
        });
  }

  /**
   * Stores the record of a login or a read, and waits so long for that. If it returns false, the
   * record is stored once the catalog answers.
   */
  public boolean record(AuditEvent event, Duration limit) {
    boolean isStored = tryToStore(event, limit);
    if (!isStored) {
      spool.ifPresent(AuditSpool::update);
    }
    return isStored;
  }

  private boolean tryToStore(AuditEvent event, Duration limit) {
    try {
      Uninterruptibles.getUninterruptibly(writer.add(event), limit);
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException failure) {
      if (failure.getCause() instanceof SqlException) {
        return false;
      }
      throw new IllegalStateException(failure);
    }
  }

  /** Stores the record of a read, which must not go on if this fails with 58000. */
  public void note(AuditEvent read) {
    if (!record(read, READ_WAIT)) {
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "the read of " + read.object() + " cannot be audited: the catalog cannot be reached");
    }
  }

  /** Stores the records that {@link #record} could not. */
  public void flush() {
    writer.flush();
    spool.ifPresent(AuditSpool::update);
  }

  /** Returns the records, oldest first, with those of every change that ended before this call. */
  public List<AuditEvent> all() {
    flush();
    CatalogEntries.retryUntil(entries::catchUp);
    return CatalogEntries.retry(this::tryToRead);
  }

  /**
   * Batches are read after pages. If one has gone by then, it may or may not have been in those.
   */
  private Optional<List<AuditEvent>> tryToRead() {
    List<String> names = entries.store().list(CatalogEntries.NOTES);
    List<AuditEvent> events = new ArrayList<>();
    for (String name : Iterables.concat(startingWith(PAGE, names), startingWith(BATCH, names))) {
      Optional<CatalogProto.AuditPage> page =
          entries.value(path(name), CatalogProto.AuditPage.parser());
      if (page.isEmpty()) {
        return Optional.empty();
      }
      events.addAll(eventsOf(page.get()));
    }
    events.sort(Comparator.comparing(AuditEvent::first));
    return Optional.of(AuditEvent.fold(events));
  }

  /**
   * Moves the batches into pages. What another writer gets in the way of waits for the next call.
   */
  public void archive() {
    List<String> moving = new ArrayList<>();
    List<AuditEvent> events = new ArrayList<>();
    long bytes = 0;
    for (String name : startingWith(BATCH, entries.store().list(CatalogEntries.NOTES))) {
      CatalogProto.AuditPage batch =
          entries
              .value(path(name), CatalogProto.AuditPage.parser())
              .orElse(CatalogProto.AuditPage.getDefaultInstance());
      moving.add(name);
      events.addAll(eventsOf(batch));
      bytes += batch.getSerializedSize();
      if (bytes > PAGE_BYTES || moving.size() == BATCHES_A_MOVE) {
        move(moving, events);
        moving.clear();
        events.clear();
        bytes = 0;
      }
    }
    if (!moving.isEmpty()) {
      move(moving, events);
    }
  }

  private void move(List<String> batches, List<AuditEvent> events) {
    List<String> names = entries.store().list(CatalogEntries.NOTES);
    List<StoreOperation> steps = new ArrayList<>();
    batches.forEach(name -> steps.add(new StoreOperation.Delete(path(name), StoreOperation.ANY)));
    events.stream()
        .sorted(Comparator.comparing(AuditEvent::first))
        .collect(Collectors.groupingBy(AuditEvent::kind))
        .forEach((kind, ofKind) -> steps.addAll(append(PAGE + kind + "-", ofKind, names)));
    entries.apply(steps);
    for (AuditEvent.Kind kind : AuditEvent.Kind.values()) {
      String prefix = PAGE + kind + "-";
      if (steps.stream()
          .anyMatch(
              step ->
                  step instanceof StoreOperation.Create && step.path().startsWith(path(prefix)))) {
        thinOut(prefix);
      }
    }
  }

  /** Rewrites the pages of a kind without the records for which it has no room. */
  private void thinOut(String prefix) {
    List<Long> numbers = pageNumbers(prefix, entries.store().list(CatalogEntries.NOTES));
    if (numbers.size() <= PAGES_OF_A_KIND) {
      return;
    }
    List<AuditEvent> events = new ArrayList<>();
    List<StoreOperation> steps = new ArrayList<>();
    for (long number : numbers) {
      var page = entries.read(path(prefix + number), CatalogProto.AuditPage.parser());
      if (page.isEmpty()) {
        return;
      }
      events.addAll(eventsOf(page.get().value()));
      steps.add(new StoreOperation.Delete(path(prefix + number), page.get().revision()));
    }
    events.removeIf(AuditShares.excess(events, (PAGES_OF_A_KIND - 1L) * PAGE_BYTES)::contains);
    // The pages get new numbers, so a reader who is halfway through misses one and begins again.
    long number = numbers.getLast();
    for (List<AuditEvent> page : paginate(events)) {
      steps.add(new StoreOperation.Create(path(prefix + ++number), encode(page), false));
    }
    entries.apply(steps);
  }

  private static List<Long> pageNumbers(String prefix, List<String> names) {
    return startingWith(prefix, names).stream()
        .map(page -> Long.valueOf(page.substring(prefix.length())))
        .sorted()
        .toList();
  }

  /** Returns the steps that add records to the last page of a kind, and begin more as it fills. */
  private List<StoreOperation> append(String prefix, List<AuditEvent> added, List<String> names) {
    List<Long> numbers = pageNumbers(prefix, names);
    long last = numbers.isEmpty() ? 0 : numbers.getLast();
    var open = entries.read(path(prefix + last), CatalogProto.AuditPage.parser());
    List<List<AuditEvent>> pages =
        paginate(
            AuditEvent.fold(
                Stream.concat(
                        open.stream().flatMap(page -> eventsOf(page.value()).stream()),
                        added.stream())
                    .toList()));
    List<StoreOperation> steps = new ArrayList<>();
    for (int at = 0; at < pages.size(); at++) {
      String path = path(prefix + (last + at));
      steps.add(
          at == 0 && open.isPresent()
              ? new StoreOperation.Replace(path, encode(pages.get(at)), open.get().revision())
              : new StoreOperation.Create(path, encode(pages.get(at)), false));
    }

    return steps;
  }

  private static List<List<AuditEvent>> paginate(List<AuditEvent> events) {
    List<List<AuditEvent>> pages = new ArrayList<>();
    long bytes = PAGE_BYTES;
    for (AuditEvent event : events) {
      if (bytes >= PAGE_BYTES) {
        pages.add(new ArrayList<>());
        bytes = 0;
      }
      pages.getLast().add(event);
      bytes += event.bytes();
    }
    return pages;
  }

  private static List<String> startingWith(String prefix, List<String> names) {
    return names.stream().filter(name -> name.startsWith(prefix)).toList();
  }

  private static String path(String name) {
    return CatalogEntries.path(CatalogEntries.NOTES, name);
  }

  static List<AuditEvent> eventsOf(CatalogProto.AuditPage page) {
    return page.getEventsList().stream().map(AuditEvent::of).toList();
  }

  private static byte[] encode(List<AuditEvent> events) {
    return CatalogEntries.encode(page(events));
  }

  static CatalogProto.AuditPage page(List<AuditEvent> events) {
    return CatalogProto.AuditPage.newBuilder()
        .addAllEvents(Lists.transform(events, AuditEvent::message))
        .build();
  }
}
