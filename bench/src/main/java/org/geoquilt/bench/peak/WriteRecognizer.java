package org.geoquilt.bench.peak;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.Feed;
import org.geoquilt.bench.atlas.Sighting;
import org.geoquilt.bench.mix.LateLoads;
import org.geoquilt.bench.peak.Observation.DigestKey;
import org.geoquilt.bench.peak.Observation.Part;

/** Tells how much of a write a snapshot held, by comparing its digests with generated rows. */
final class WriteRecognizer {
  /** How much of a write a snapshot held. */
  enum Presence {
    ABSENT,
    WHOLE,
    DOUBLED,
    TORN
  }

  private final Atlas atlas;
  private final Feed feed;
  private final Map<Integer, RowDigest> lateDigests = new HashMap<>();

  WriteRecognizer(Atlas atlas) {
    this.atlas = atlas;
    this.feed = new Feed(atlas);
  }

  /** The loads and corrections that have left any trace in a {@link DigestQuery#census}. */
  Set<Write> tracesIn(Map<DigestKey, RowDigest> census) {
    Set<Write> writes = new HashSet<>();
    for (long id = 0; id < feed.oldRowLimit(); id += feed.oldRowStride()) {
      addIfChanged(atlas.sighting(id), census, writes);
    }
    for (DigestKey key : census.keySet()) {
      if (key.part() == Part.FEED_SIGHTINGS || key.part() == Part.FEED_BURN) {
        writes.add(new Write.FeedLoad((int) key.number()));
      }
      if (key.part() == Part.FEED_SIGHTINGS) {
        feed.sightings((int) key.number()).subList(0, Feed.CORRECTABLE_PER_LOAD).stream()
            .filter(row -> !isRepeated(row, census))
            .forEach(row -> addIfChanged(row, census, writes));
      }
    }
    return writes;
  }

  /** A repeated row is the fault of its load, and no trace of a correction. */
  private static boolean isRepeated(Sighting row, Map<DigestKey, RowDigest> census) {
    return census.getOrDefault(new DigestKey(Part.ROW, row.id()), RowDigest.EMPTY).rows() > 1;
  }

  private static void addIfChanged(
      Sighting row, Map<DigestKey, RowDigest> census, Set<Write> writes) {
    if (!RowDigest.of(row).equals(census.get(new DigestKey(Part.ROW, row.id())))) {
      writes.add(new Write.Correction(row.id()));
    }
  }

  Presence presence(Write write, Observation seen) {
    return switch (write) {
      case Write.FeedLoad(int number) -> ofFeedLoad(number, seen);
      case Write.Correction(long id) -> ofCorrection(id, seen);
      case Write.LateLoad(int number) ->
          compare(
              seen.digest(Part.LATE_ROWS, number),
              lateDigests.computeIfAbsent(number, this::digestOfLateLoad));
    };
  }

  /** A row that has a correction is taken as it was seen here, and judged with its correction. */
  private Presence ofFeedLoad(int number, Observation seen) {
    RowDigest expected = RowDigest.EMPTY;
    for (Sighting row : feed.sightings(number)) {
      boolean corrected = seen.writes().contains(new Write.Correction(row.id()));
      expected = expected.plus(corrected ? seen.digest(Part.ROW, row.id()) : RowDigest.of(row));
    }
    Presence sightings = compare(seen.digest(Part.FEED_SIGHTINGS, number), expected);
    OptionalLong burnId = feed.burnId(number);
    RowDigest burnSeen = seen.digest(Part.FEED_BURN, number);
    if (burnId.isEmpty()) {
      return burnSeen.rows() == 0 ? sightings : Presence.TORN;
    }
    Presence burn =
        compare(burnSeen, RowDigest.ofBurn(atlas.row(AtlasTable.BURNS, burnId.getAsLong())));
    if (sightings == Presence.DOUBLED || burn == Presence.DOUBLED) {
      return Presence.DOUBLED;
    }
    return sightings == burn ? sightings : Presence.TORN;
  }

  private Presence ofCorrection(long id, Observation seen) {
    int load = feed.loadOf(AtlasTable.SIGHTINGS, id);
    if (seen.writes().contains(new Write.FeedLoad(load))
        && seen.digest(Part.FEED_SIGHTINGS, load).rows() == 0) {
      // The snapshot is older than the row, which is missing for that reason.
      return Presence.ABSENT;
    }
    RowDigest row = seen.digest(Part.ROW, id);
    Sighting original = feed.original(id);
    Sighting corrected = Feed.corrected(original);
    if (row.equals(RowDigest.of(original))) {
      return Presence.ABSENT;
    }
    if (row.equals(RowDigest.of(corrected))) {
      return Presence.WHOLE;
    }
    boolean twice = corrected != null && row.equals(RowDigest.of(Feed.corrected(corrected)));
    return twice || row.rows() > 1 ? Presence.DOUBLED : Presence.TORN;
  }

  /** A load of no rows, as late burns can be in a small Atlas, is always whole. */
  private static Presence compare(RowDigest seen, RowDigest expected) {
    if (seen.equals(expected)) {
      return Presence.WHOLE;
    }
    if (seen.rows() == 0) {
      return Presence.ABSENT;
    }
    return seen.rows() > expected.rows() ? Presence.DOUBLED : Presence.TORN;
  }

  private RowDigest digestOfLateLoad(int number) {
    Atlas.Ids ids = new LateLoads(atlas).ids(number);
    boolean burns = LateLoads.table(number) == AtlasTable.BURNS;
    return LongStream.range(ids.first(), ids.end())
        .mapToObj(
            id ->
                burns
                    ? RowDigest.ofBurn(atlas.row(AtlasTable.BURNS, id))
                    : RowDigest.of(atlas.sighting(id)))
        .reduce(RowDigest.EMPTY, RowDigest::plus);
  }
}
