package org.geoquilt.metadata.version;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.CommitPriority;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.proto.CatalogProto.Leaps.Leap;
import org.geoquilt.metadata.zookeeper.StoreImage;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * Keeps a version's number from ever meaning other rows. After a forced recovery, in a clone, and
 * where another cluster's backup is restored, clients may hold numbers of a history that went on
 * elsewhere. So one commit that changes nothing leaps far ahead, and the numbers in the gap are
 * refused. The distance is random, so that two heirs of one history land far apart too. See
 * journal/versions-and-times.md.
 */
public record VersionLeaps(CatalogEntries entries, VersionReader versions) {
  private static final String PATH = CatalogEntries.escapedPath(CatalogEntries.NOTES, "leaps");

  /** A cluster that commits a hundred times a second needs over a year for this. */
  private static final long LEAST_LEAP = 1L << 32;

  /** A thousand leaps still give numbers that a double holds exactly. */
  private static final long SPREAD = 1L << 43;

  /** The end of a leap that has yet to be made. */
  private static final long PLANNED = Long.MAX_VALUE;

  /** A backup with a greater number is not of any cluster. */
  private static final long GREATEST_SAVED = 1L << 60;

  /** Returns the step of a forced recovery that plans a leap from this version. */
  public static StoreOperation planning(CatalogEntries entries, long version) {
    var stored = entries.read(PATH, CatalogProto.Leaps.parser());
    return CatalogEntries.replacing(
        PATH, stored, adding(stored.map(CatalogEntries.Read::value), leap(version, PLANNED)));
  }

  /** Does the same for the stopped copy of a clone. */
  public static StoreOperation planning(StoreImage copy, long version) {
    Optional<CatalogProto.Leaps> stored = storedIn(copy);
    byte[] data = CatalogEntries.encode(adding(stored, leap(version, PLANNED)));
    return stored.isPresent()
        ? new StoreOperation.Replace(PATH, data, StoreOperation.ANY)
        : new StoreOperation.Create(PATH, data, false);
  }

  /** Returns a version that was committed before a copy's head was proposed. */
  public static long before(long head, StoreImage copy) {
    return storedIn(copy).stream()
        .flatMap(leaps -> leaps.getLeapsList().stream())
        .filter(leap -> leap.getTo() == head)
        .mapToLong(Leap::getBefore)
        .reduce(head - 1, Math::min);
  }

  private static Optional<CatalogProto.Leaps> storedIn(StoreImage copy) {
    return copy.read(PATH).map(data -> EntryFormat.decode(PATH, data, CatalogProto.Leaps.parser()));
  }

  private static Leap.Builder leap(long from, long to) {
    return Leap.newBuilder().setFrom(from).setBefore(from).setTo(to);
  }

  private static long drawBeyond(long version) {
    return version + LEAST_LEAP + ThreadLocalRandom.current().nextLong(SPREAD);
  }

  /** The new leap takes the place of one that was planned and not made. */
  private static CatalogProto.Leaps adding(Optional<CatalogProto.Leaps> stored, Leap.Builder leap) {
    CatalogProto.Leaps.Builder all = CatalogProto.Leaps.newBuilder();
    long head = leap.getFrom();
    for (Leap earlier : stored.map(CatalogProto.Leaps::getLeapsList).orElse(List.of())) {
      if (earlier.getTo() <= head) {
        all.addLeaps(earlier);
      } else {
        leap.setFrom(earlier.getFrom()).setRestores(false);
      }
    }
    return all.addLeaps(leap).build();
  }

  /** Makes the leap that a forced recovery or a clone has planned, unless it has been made. */
  public void makePlanned() {
    new CommitPriority(entries)
        .retry(
            () -> {
              var head = versions.head();
              var stored = entries.read(PATH, CatalogProto.Leaps.parser());
              long version = head.value().getVersion();
              if (stored.isEmpty()
                  || stored.get().value().getLeapsList().getLast().getTo() <= version) {
                return Optional.of(true);
              }
              CatalogProto.Leaps.Builder all = stored.get().value().toBuilder();
              long to = drawBeyond(version);
              all.getLeapsBuilderList().getLast().setBefore(version).setTo(to);
              return tryToLeap(head, to, CatalogEntries.replacing(PATH, stored, all.build()));
            });
  }

  /** Leaps beyond the version of another cluster's backup, before that is restored here. */
  public void leapBeyond(long saved) {
    if (saved < 0 || saved > GREATEST_SAVED) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, saved + " is no version");
    }
    new CommitPriority(entries)
        .retry(
            () -> {
              var head = versions.head();
              var stored = entries.read(PATH, CatalogProto.Leaps.parser());
              long version = head.value().getVersion();
              Leap.Builder leap = leap(version, drawBeyond(Math.max(version, saved)));
              CatalogProto.Leaps all =
                  adding(stored.map(CatalogEntries.Read::value), leap.setRestores(true));
              return tryToLeap(head, leap.getTo(), CatalogEntries.replacing(PATH, stored, all));
            });
  }

  private Optional<Boolean> tryToLeap(
      CatalogEntries.Read<CatalogProto.Root> head, long to, StoreOperation noting) {
    Snapshot next = versions.load(head.value()).snapshot().withVersion(to);
    return new CommitAttempt(entries, versions, head, new CatalogChange(next))
        .send(() -> {}, List.of(noting))
        .map(_ -> true);
  }

  private static List<Leap> all(CatalogEntries entries) {
    return entries
        .value(PATH, CatalogProto.Leaps.parser())
        .map(CatalogProto.Leaps::getLeapsList)
        .orElse(List.of());
  }

  /** Returns those that led to this version. A cluster that has never leapt reads nothing. */
  private List<Leap> upTo(long latest) {
    return latest < LEAST_LEAP
        ? List.of()
        : all(entries).stream().filter(leap -> leap.getTo() <= latest).toList();
  }

  /** Fails with 72000 if the number lies in a gap. */
  public void requireOwn(long version, long latest) {
    for (Leap leap : upTo(latest)) {
      if (leap.getFrom() < version && version < leap.getTo()) {
        throw new SqlException(
            SqlState.SNAPSHOT_TOO_OLD,
            "version %d is not of this cluster's history, which went from version %d to %d at %s"
                .formatted(
                    version,
                    leap.getFrom(),
                    leap.getTo(),
                    leap.getRestores() ? "a restore" : "a forced recovery or a clone"),
            "Read the whole table once, and go on from that version.",
            null);
      }
    }
  }

  /** Returns the leaps, made or planned, that begin or end between two versions. */
  static List<Leap> crossing(CatalogEntries entries, long first, long next) {
    return all(entries).stream()
        .filter(leap -> leap.getFrom() < next && leap.getTo() > first)
        .toList();
  }

  /** Whether another cluster's backup was restored after one version and up to another. */
  public boolean hasRestoreBetween(long since, long until) {
    return upTo(until).stream().anyMatch(leap -> leap.getRestores() && leap.getTo() > since);
  }

  /** Returns how many commits lie between two versions. */
  public long distance(long from, long to) {
    return to
        - from
        - upTo(to).stream()
            .mapToLong(leap -> Math.max(0, leap.getTo() - 1 - Math.max(from, leap.getBefore())))
            .sum();
  }

  /** Returns the version so many commits before another. */
  public long stepBack(long version, long commits) {
    long found = version - commits;
    for (Leap leap : Lists.reverse(upTo(version))) {
      found -= found < leap.getTo() ? leap.getTo() - 1 - leap.getBefore() : 0;
    }
    return found;
  }

  /** Returns the numbers after one version and up to another, which may have been committed. */
  public List<Long> between(long after, long last) {
    List<Long> numbers = new ArrayList<>();
    long next = after + 1;
    for (Leap leap : upTo(last)) {
      LongStream.rangeClosed(next, leap.getBefore()).forEach(numbers::add);
      next = Math.max(next, leap.getTo());
    }
    LongStream.rangeClosed(next, last).forEach(numbers::add);
    return numbers;
  }
}
