package org.geoquilt.metadata.label;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.lease.Leases;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreOperation;
import org.geoquilt.plan.PlanBuilder;

/**
 * The records of loads. A commit stores one record by version, which for an epoch lists all its
 * loads, and one for each label that is not a {@link ProducerLabel}. When a load is no longer
 * recent, {@link LoadTrimmer} drops its record or, if it has a label, moves it to the {@link
 * LabelArchive}. Labels move only in that direction, so a reader who looks among the recent loads
 * first misses none.
 */
public final class LoadRecords {
  private final CatalogEntries entries;
  private final Leases leases;
  private final LabelArchive archive;
  private final LoadTrimmer trimmer;
  private final ProducerRecords producers;

  /** Those that the last listing found, by version. They never change. */
  private volatile Map<Long, List<LoadRecord>> known = Map.of();

  public LoadRecords(CatalogEntries entries, Leases leases) {
    this.leases = leases;
    this.entries = entries;
    archive = new LabelArchive(entries);
    trimmer = new LoadTrimmer(entries, archive);
    producers = new ProducerRecords(entries, trimmer);
  }

  public ProducerRecords producers() {
    return producers;
  }

  private List<StoreOperation> store(CatalogProto.Load commit, LabelLookup known) {
    List<StoreOperation> steps = new ArrayList<>();
    steps.add(
        new StoreOperation.Create(
            versionPath(commit.getVersion()), CatalogEntries.encode(commit), false));
    for (CatalogProto.Load load : loadsOf(commit)) {
      if (ProducerLabel.parse(load.getLabel()).isPresent()) {
        steps.add(producers.advance(load, known));
      } else if (load.hasLabel()) {
        steps.add(
            new StoreOperation.Create(
                labelPath(load.getLabel()), CatalogEntries.encode(load), false));
      }
    }
    return steps;
  }

  /** Returns the steps that record a version's loads, by id. They fail if a label is taken. */
  public List<StoreOperation> store(
      long version, Map<Long, LoadRequest> requests, LabelLookup known) {
    List<CatalogProto.Load> members = new ArrayList<>();
    requests.forEach(
        (id, request) -> members.add(message(LoadRecord.committed(id, version, request))));
    return store(
        members.size() == 1
            ? members.getFirst()
            : CatalogProto.Load.newBuilder().setVersion(version).addAllMembers(members).build(),
        known);
  }

  /** Returns the loads that the record of a version stands for. */
  static List<CatalogProto.Load> loadsOf(CatalogProto.Load commit) {
    return commit.getMembersCount() == 0 ? List.of(commit) : commit.getMembersList();
  }

  static String versionPath(long version) {
    return CatalogEntries.path(CatalogEntries.LOADS, version);
  }

  static String labelPath(String label) {
    return CatalogEntries.escapedPath(CatalogEntries.LABELS, label);
  }

  /** Returns the records of those of the versions that have one, in the given order. */
  static List<CatalogProto.Load> read(CatalogEntries entries, List<Long> versions) {
    return entries.values(
        Lists.transform(versions, LoadRecords::versionPath), CatalogProto.Load.parser());
  }

  public Optional<LoadRecord> labelled(String label) {
    return label == null ? Optional.empty() : lookUp(List.of(label)).committed(label);
  }

  /**
   * Looks up a label for a user who has no snapshot yet. This node's reads may lag, and a label can
   * be forgotten. So whatever would refuse the label is read again, after all that came before.
   */
  public LabelLookup lookUpWithoutPin(String label, String user) {
    LabelLookup found = lookUp(List.of(label));
    if (!found.isTaken(label, user)) {
      return found;
    }
    CatalogEntries.retryUntil(() -> entries.store().tryCatchUp() || entries.catchUp());
    return lookUp(List.of(label));
  }

  public LabelLookup lookUp(List<String> labels) {
    return lookUp(labels, entries.store()::readAll);
  }

  /** Does the same through a reader that is called once, and may read more in that round trip. */
  public LabelLookup lookUp(
      List<String> labels, Function<List<String>, List<Optional<MetadataStore.Entry>>> reader) {
    return new LabelLookup(entries, archive, producers, labels, reader);
  }

  /** Returns the loads of these versions, as far as their records are still kept. */
  public List<LoadRecord> at(List<Long> versions) {
    return read(entries, versions).stream()
        .flatMap(commit -> loadsOf(commit).stream())
        .map(LoadRecords::committed)
        .toList();
  }

  /** The highest version whose record may have been deleted. */
  public long trimmedThrough() {
    return trimmer.trimmedThrough();
  }

  private static CatalogProto.Load message(LoadRecord load) {
    CatalogProto.Load.Builder message = CatalogProto.Load.newBuilder().setId(load.id());
    Optional.ofNullable(load.label()).ifPresent(message::setLabel);
    Optional.ofNullable(load.user()).ifPresent(user -> message.getAuthorBuilder().setUser(user));
    Optional.ofNullable(load.digest()).ifPresent(message::setDigest);
    return message
        .setVersion(load.version())
        .setRows(load.rows())
        .addAllTables(load.tables())
        .build();
  }

  static LoadRecord committed(CatalogProto.Load load) {
    return new LoadRecord(
        load.getId(),
        load.hasLabel() ? load.getLabel() : null,
        LoadRecord.State.COMMITTED,
        load.getVersion(),
        load.getRows(),
        load.getAuthor().getUser().isEmpty() ? null : load.getAuthor().getUser(),
        load.hasDigest() ? load.getDigest() : null,
        load.getTablesList());
  }

  private static LoadRecord running(long id, String label) {
    return new LoadRecord(id, label, LoadRecord.State.RUNNING, 0, 0, null, null, List.of());
  }

  public List<LoadRecord> all() {
    return all(List.of());
  }

  /**
   * A label is listed once, however many attempts are open. Running loads are read first, so that
   * one that commits meanwhile is not missed.
   *
   * @param unlistedElsewhere what {@link #unlisted} has given at other gateways
   */
  public List<LoadRecord> all(List<String> unlistedElsewhere) {
    List<String> deferred = PlanBuilder.concat(unlisted(), unlistedElsewhere);
    Map<Long, LoadRecord> running = new LinkedHashMap<>();
    for (long id : entries.numbers(CatalogEntries.WRITES)) {
      entries
          .value(CatalogEntries.path(CatalogEntries.WRITES, id), CatalogProto.Lease.parser())
          .filter(CatalogProto.Lease::getLoad)
          .map(lease -> running(id, lease.hasName() ? lease.getName() : null))
          .ifPresent(load -> running.put(id, load));
    }
    List<LoadRecord> loads = recent();

    Set<String> labels = loads.stream().map(LoadRecord::label).collect(toCollection(HashSet::new));
    archive
        .all()
        .filter(load -> labels.add(load.getLabel()))
        .map(LoadRecords::committed)
        .forEach(loads::add);
    loads.sort(Comparator.comparingLong(LoadRecord::version));
    loads.forEach(load -> running.remove(load.id()));
    Stream.concat(
            running.values().stream(),
            deferred.stream().map(label -> running(0, Strings.emptyToNull(label))))
        .filter(load -> load.label() == null || labels.add(load.label()))
        .forEach(loads::add);
    return loads;
  }

  /** Returns the label, or an empty text, of each load that is open here and not yet stored. */
  public List<String> unlisted() {
    return leases.deferred().stream().map(lease -> Strings.nullToEmpty(lease.label())).toList();
  }

  private List<LoadRecord> recent() {
    Map<Long, List<LoadRecord>> cached = known;
    List<Long> versions = entries.numbers(CatalogEntries.LOADS);
    List<LoadRecord> loads =
        new ArrayList<>(
            at(versions.stream().filter(version -> !cached.containsKey(version)).toList()));
    versions.forEach(version -> loads.addAll(cached.getOrDefault(version, List.of())));
    known = loads.stream().collect(groupingBy(LoadRecord::version));
    return loads;
  }

  public void invalidateCaches() {
    known = Map.of();
    trimmer.invalidateCache();
    archive.invalidateCache();
  }

  /**
   * Adds labels from a backup, which count from the commit of the restore that has this id. Their
   * own ids and versions are ignored. A backup that was made at the quota is somewhat over it.
   */
  public void restore(long restore, List<LoadRecord> labelled) {
    Map<Boolean, List<LoadRecord>> ofProducers =
        labelled.stream()
            .collect(
                Collectors.partitioningBy(load -> ProducerLabel.parse(load.label()).isPresent()));
    restorePlain(restore, ofProducers.get(false));
    producers.addRestored(pending(restore, ofProducers.get(true)));
  }

  /** Does the same for labels that are no producer's, whatever their form. */
  public void restorePlain(long restore, List<LoadRecord> labelled) {
    // The labels that it takes back keep their room until it has committed.
    archive.checkRoom(3 * LabelArchive.QUOTA_BYTES);
    archive.addRestored(pending(restore, labelled));
  }

  private static List<CatalogProto.Load> pending(long restore, List<LoadRecord> labelled) {
    return labelled.stream()
        .map(load -> message(load).toBuilder().setId(restore).clearVersion().build())
        .toList();
  }

  /** Returns the labels that look like a producer's, but are older than producers are. */
  public List<LoadRecord> plainLabelsInProducerForm() {
    String prefix = labelPath("producer:");
    List<String> paths =
        entries.store().list(CatalogEntries.LABELS).stream()
            .map(name -> CatalogEntries.path(CatalogEntries.LABELS, name))
            .filter(path -> path.startsWith(prefix))
            .toList();
    return Stream.concat(entries.values(paths, CatalogProto.Load.parser()).stream(), archive.all())
        .filter(load -> ProducerLabel.parse(load.getLabel()).isPresent())
        .map(LoadRecords::committed)
        .toList();
  }

  /** Forgets the labels that were committed before this version, so that they can be used again. */
  public void forgetLabelsBefore(long version) {
    CatalogEntries.retryUntil(entries::catchUp);
    long firstOpenId = leases.firstOpenId();
    trimmer.dropLabelledBefore(version);
    archive.forgetBefore(version, firstOpenId);
    producers.deleteTakenBack();
  }

  /** Lets the commit of an open restore free these labels, as a version had them. */
  public void freeLabels(long restore, long version, Set<String> labels) {
    archiveRecent(version, labels::contains);
    archive.takeBack(restore, version, labels);
  }

  /**
   * Lets the commit of an open restore forget some producers, or give them the numbers that {@link
   * #restore} then adds. Each is given by the first of its labels that will be free.
   */
  public void freeProducers(long restore, long version, List<String> firstFree) {
    Map<String, Long> numbers = new HashMap<>();
    firstFree.stream()
        .flatMap(label -> ProducerLabel.parse(label).stream())
        .forEach(label -> numbers.put(label.producer(), label.number()));
    producers.takeBack(restore, version, numbers.keySet());
    archiveRecent(
        version,
        label ->
            ProducerLabel.parse(label)
                .filter(
                    each -> each.number() >= numbers.getOrDefault(each.producer(), Long.MAX_VALUE))
                .isPresent());
  }

  private void archiveRecent(long version, Predicate<String> isChosen) {
    CatalogEntries.retryUntil(entries::catchUp);
    trimmer.archiveNow(
        recent().stream()
            .filter(load -> load.label() != null && load.version() <= version)
            .filter(load -> isChosen.test(load.label()))
            .map(LoadRecord::version)
            .distinct()
            .toList());
  }

  /** See {@link LoadTrimmer#keepLast}. */
  public void keepLast(int count) {
    trimmer.keepLast(count);
  }
}
