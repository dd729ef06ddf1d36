package org.geoquilt.bench.peak;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.geoquilt.bench.atlas.Atlas;
import org.geoquilt.bench.atlas.AtlasTable;
import org.geoquilt.bench.atlas.Feed;
import org.geoquilt.bench.atlas.Sighting;
import org.geoquilt.bench.mix.LateLoads;
import org.geoquilt.bench.reference.VisibleRows;

/** The rows of an Atlas after some writes. Late loads are made in order, so the last tells all. */
final class AppliedWrites implements VisibleRows {
  private final Atlas atlas;
  private final Feed feed;
  private final BitSet feedLoads = new BitSet();
  private final LongSet corrections = new LongOpenHashSet();
  private final int lateLoads;
  private final long sightingIdLimit;
  private final long burnIdLimit;

  /** After some writes, and at least so many late loads. */
  AppliedWrites(Atlas atlas, int earlierLateLoads, Collection<Write> writes) {
    this.atlas = atlas;
    this.feed = new Feed(atlas);
    int lateLoads = earlierLateLoads;
    for (Write write : writes) {
      switch (write) {
        case Write.FeedLoad(int number) -> feedLoads.set(number);
        case Write.Correction(long id) -> corrections.add(id);
        case Write.LateLoad(int number) -> {
          // A load of no rows is found in every snapshot, and so says nothing of earlier loads.
          Atlas.Ids ids = new LateLoads(atlas).ids(number);
          lateLoads = ids.first() == ids.end() ? lateLoads : Math.max(lateLoads, number + 1);
        }
      }
    }
    this.lateLoads = lateLoads;
    sightingIdLimit = new LateLoads(atlas).idLimit(AtlasTable.SIGHTINGS, lateLoads);
    burnIdLimit = new LateLoads(atlas).idLimit(AtlasTable.BURNS, lateLoads);
  }

  /** The rows that any of some snapshots of one Atlas holds. */
  static AppliedWrites union(Atlas atlas, List<AppliedWrites> snapshots) {
    return new AppliedWrites(
        atlas,
        snapshots.stream().mapToInt(AppliedWrites::lateLoads).max().orElse(0),
        snapshots.stream().flatMap(AppliedWrites::smallWrites).distinct().toList());
  }

  int lateLoads() {
    return lateLoads;
  }

  LongStream feedLoads() {
    return feedLoads.stream().asLongStream();
  }

  LongStream correctedIds() {
    return corrections.longStream();
  }

  private Stream<Write> smallWrites() {
    return smallWrites(feedLoads(), correctedIds());
  }

  static Stream<Write> smallWrites(LongStream feedLoads, LongStream correctedIds) {
    return Stream.concat(
        feedLoads.mapToObj(number -> new Write.FeedLoad(Math.toIntExact(number))),
        correctedIds.mapToObj(Write.Correction::new));
  }

  @Override
  public Sighting version(Sighting generated) {
    long id = generated.id();
    if (id >= sightingIdLimit && !isFed(AtlasTable.SIGHTINGS, id)) {
      return null;
    }
    return corrections.contains(id) ? Feed.corrected(generated) : generated;
  }

  @Override
  public boolean hasBurn(long id) {
    return id < burnIdLimit || isFed(AtlasTable.BURNS, id);
  }

  private boolean isFed(AtlasTable table, long id) {
    int load = feed.loadOf(table, id);
    return load >= 0 && feedLoads.get(load);
  }

  /** All sightings, before corrections. */
  Stream<Sighting> sightings() {
    return Stream.concat(
        LongStream.range(0, sightingIdLimit).parallel().mapToObj(atlas::sighting),
        feedLoads.stream().boxed().flatMap(load -> feed.sightings(load).stream()));
  }

  LongStream burnIds() {
    return LongStream.concat(
        LongStream.range(0, burnIdLimit),
        feedLoads.stream().boxed().flatMapToLong(load -> feed.burnId(load).stream()));
  }

  /** A number that is the same for the same rows, so that one run's end can be told in the next. */
  String fingerprint() {
    long corrected = corrections.longStream().map(HashCommon::mix).sum();
    return "%08x".formatted(Objects.hash(feedLoads, corrected, sightingIdLimit, burnIdLimit));
  }
}
