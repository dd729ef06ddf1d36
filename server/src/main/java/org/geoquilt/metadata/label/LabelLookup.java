package org.geoquilt.metadata.label;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;

/** What the catalog knew of some load labels at one moment. It mostly takes one round trip. */
public final class LabelLookup {
  private final CatalogEntries entries;
  private final LabelArchive archive;
  private final ProducerRecords producers;
  private final Map<String, Optional<MetadataStore.Entry>> stored = new HashMap<>();

  /** It is negative until it is needed. */
  private int producerCount = -1;

  LabelLookup(
      CatalogEntries entries,
      LabelArchive archive,
      ProducerRecords producers,
      List<String> labels,
      Function<List<String>, List<Optional<MetadataStore.Entry>>> reader) {
    this.entries = entries;
    this.archive = archive;
    this.producers = producers;
    List<String> paths = new ArrayList<>();
    for (String label : labels) {
      pathsOf(label).forEach(paths::add);
    }
    if (paths.size() > labels.size()) {
      paths.add(ProducerRecords.DIRECTORY);
    }
    if (!labels.isEmpty()) {
      // It is read last, so that a label that is being archived is found in one place or the other.
      paths.add(LabelArchive.SIZE);
    }
    Streams.forEachPair(paths.stream(), reader.apply(paths).stream(), stored::put);
  }

  /** Returns the entries that may record a label. */
  private static Stream<String> pathsOf(String label) {
    return Stream.concat(
        Stream.of(LoadRecords.labelPath(label)),
        ProducerLabel.parse(label)
            .map(numbered -> ProducerRecords.path(numbered.producer()))
            .stream());
  }

  /** Whether a commit of this label would change what it has read. */
  public boolean isChangedBy(String label) {
    return pathsOf(label).anyMatch(stored::containsKey);
  }

  /** Returns a lookup of no labels. */
  public LabelLookup emptied() {
    return new LabelLookup(entries, archive, producers, List.of(), _ -> List.of());
  }

  /**
   * Returns the load that committed the label or, for a producer that has passed it, its last load.
   */
  public Optional<LoadRecord> committed(String label) {
    Optional<ProducerLabel> numbered = ProducerLabel.parse(label);
    long number = numbered.map(ProducerLabel::number).orElse(0L);
    return load(LoadRecords.labelPath(label))
        .or(() -> archive.find(label, stored.get(LabelArchive.SIZE)))
        .or(
            () ->
                numbered
                    .flatMap(this::lastLoad)
                    .filter(load -> number > 0 && number <= ProducerRecords.labelOf(load).number()))
        .map(LoadRecords::committed);
  }

  /** Fails unless the request's label, if it has one, lets it commit. */
  public void check(LoadRequest request) {
    if (request.label() != null && request.recordsLabel()) {
      checkCanRecord(request.label(), request.user());
    } else if (request.label() != null) {
      checkNotCommitted(request.label(), request.user());
    }
  }

  /** Fails unless a load of this user may record the label. */
  public void checkCanRecord(String label, String user) {
    checkNotCommitted(label, user);
    checkRoom(label, user);
    Optional<ProducerLabel> numbered = ProducerLabel.parse(label);
    if (numbered.isEmpty()) {
      return;
    }
    if (numbered.get().number() > lastNumber(numbered.get()) + 1) {
      // The read may have lagged behind the producer's last commit.
      CatalogEntries.retryUntil(entries::catchUp);
      String path = ProducerRecords.path(numbered.get().producer());
      stored.put(path, entries.store().read(path));
      checkNotCommitted(label, user);
    }
    numbered.get().checkFollows(lastNumber(numbered.get()));
  }

  /** Fails with 53400 if this label, which has not committed, would need room that is used up. */
  public void checkRoom(String label, String user) {
    Optional<ProducerLabel> numbered = ProducerLabel.parse(label);
    if (numbered.isEmpty()) {
      archive.checkRoomFor(user, stored.get(LabelArchive.SIZE));
    } else if (numbered.get().number() == 1) {
      producers.checkRoomFor(user, countProducers());
    }
  }

  /** A burst of new producers must not cost an epoch a round trip for each. */
  private int countProducers() {
    if (producerCount < 0) {
      producerCount =
          exists(ProducerRecords.DIRECTORY)
              ? entries.store().list(ProducerRecords.DIRECTORY).size()
              : 0;
    }
    return producerCount;
  }

  /** Whether an entry of one of the labels' producers was there, or their directory. */
  boolean exists(String path) {
    return stored.get(path).isPresent();
  }

  /**
   * Fails with 23G01 if this user has committed the label, and with 42710 if the label or its
   * producer is another user's.
   */
  public void checkNotCommitted(String label, String user) {
    Optional<LoadRecord> earlier = obstacle(label, user);
    if (earlier.isPresent()) {
      throw earlier.get().refusalFor(user);
    }
  }

  boolean isTaken(String label, String user) {
    return obstacle(label, user).isPresent();
  }

  private Optional<LoadRecord> obstacle(String label, String user) {
    return committed(label).or(() -> lastLoadOfAnother(label, user));
  }

  private Optional<LoadRecord> lastLoadOfAnother(String label, String user) {
    return ProducerLabel.parse(label)
        .flatMap(this::lastLoad)
        .map(LoadRecords::committed)
        .filter(last -> !last.belongsTo(user));
  }

  private long lastNumber(ProducerLabel label) {
    return lastLoad(label).map(load -> ProducerRecords.labelOf(load).number()).orElse(0L);
  }

  private Optional<CatalogProto.Load> lastLoad(ProducerLabel label) {
    return load(ProducerRecords.path(label.producer()))
        .flatMap(new RestoreMarkers(entries)::committed);
  }

  private Optional<CatalogProto.Load> load(String path) {
    return stored
        .get(path)
        .map(entry -> EntryFormat.decode(path, entry.data(), CatalogProto.Load.parser()));
  }
}
