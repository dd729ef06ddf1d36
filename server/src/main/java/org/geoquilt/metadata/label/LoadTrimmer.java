package org.geoquilt.metadata.label;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/** Bounds the {@link LoadRecords}: it deletes old records, after archiving their labels. */
final class LoadTrimmer {
  /** Labels are archived so many at a time, since that rewrites the whole archive. */
  private static final int ARCHIVED_TOGETHER = 8000;

  private static final String TRIMMED_THROUGH =
      CatalogEntries.escapedPath(CatalogEntries.NOTES, "loads-trimmed-through");

  /** How many loads a version has, and how many of them have labels. */
  private record Counts(int loads, int labels) {}

  private final CatalogEntries entries;
  private final LabelArchive archive;

  /** The counts by version, so that each record is read once. */
  private final Map<Long, Counts> counted = new ConcurrentHashMap<>();

  LoadTrimmer(CatalogEntries entries, LabelArchive archive) {
    this.entries = entries;
    this.archive = archive;
  }

  /** The highest version whose record may have been deleted. It rises before any deletion. */
  long trimmedThrough() {
    return entries.number(TRIMMED_THROUGH).orElse(0L);
  }

  private void announceTrimming(long version) {
    byte[] data = CatalogEntries.encode(CatalogEntries.scalar(version));
    CatalogEntries.retryUntil(
        () ->
            entries
                .read(TRIMMED_THROUGH, CatalogProto.Scalar.parser())
                .map(
                    old ->
                        old.value().getValue() >= version
                            || entries.apply(
                                List.of(
                                    new StoreOperation.Replace(
                                        TRIMMED_THROUGH, data, old.revision()))))
                .orElseGet(
                    () ->
                        entries.apply(
                            List.of(new StoreOperation.Create(TRIMMED_THROUGH, data, false)))));
  }

  /** Keeps the records of the last so many loads. Of the earlier ones, it archives the labels. */
  void keepLast(int count) {
    List<Long> versions = entries.numbers(CatalogEntries.LOADS);
    counted.keySet().retainAll(Set.copyOf(versions));
    for (CatalogProto.Load commit :
        LoadRecords.read(
            entries, versions.stream().filter(each -> !counted.containsKey(each)).toList())) {
      counted.put(
          commit.getVersion(),
          new Counts(LoadRecords.loadsOf(commit).size(), labelled(commit).size()));
    }
    List<Long> plain = new ArrayList<>();
    List<Long> withLabels = new ArrayList<>();
    long laterLoads = 0;
    long labels = 0;
    for (long version : versions.reversed()) {
      Counts counts = counted.get(version);
      if (counts != null && laterLoads >= count) {
        (counts.labels() == 0 ? plain : withLabels).add(version);
        labels += counts.labels();
      }
      laterLoads += counts == null ? 0 : counts.loads();
    }
    delete(plain);
    if (labels >= Math.min(count, ARCHIVED_TOGETHER)) {
      archive(withLabels);
    }
  }

  /** Archives the labels of these versions at once, and deletes their records. */
  void archiveNow(List<Long> versions) {
    CatalogEntries.retryUntil(
        () -> {
          archive(
              Lists.transform(LoadRecords.read(entries, versions), CatalogProto.Load::getVersion));
          return LoadRecords.read(entries, versions).isEmpty();
        });
  }

  /** If another writer comes between, the records stay where they are until the next trimming. */
  private void archive(List<Long> versions) {
    List<CatalogProto.Load> commits = LoadRecords.read(entries, versions);
    unarchived(commits).stream()
        .collect(Collectors.groupingBy(load -> LabelArchive.bucketOf(load.getLabel())))
        .values()
        .forEach(ofOneBucket -> archive.tryAdd(ofOneBucket, labelDeletions(ofOneBucket)));
    Set<Long> unfinished =
        unarchived(commits).stream().map(CatalogProto.Load::getVersion).collect(Collectors.toSet());
    delete(versions.stream().filter(version -> !unfinished.contains(version)).toList());
  }

  /** A producer's labels need not be kept. */
  private static List<CatalogProto.Load> labelled(CatalogProto.Load commit) {
    return LoadRecords.loadsOf(commit).stream()
        .filter(load -> load.hasLabel() && ProducerLabel.parse(load.getLabel()).isEmpty())
        .toList();
  }

  /** Returns the loads of these commits whose labels still have entries of their own. */
  private List<CatalogProto.Load> unarchived(List<CatalogProto.Load> commits) {
    Set<Long> versions =
        commits.stream().map(CatalogProto.Load::getVersion).collect(Collectors.toSet());
    List<String> paths =
        commits.stream()
            .flatMap(commit -> labelled(commit).stream())
            .map(load -> LoadRecords.labelPath(load.getLabel()))
            .toList();
    return entries.values(paths, CatalogProto.Load.parser()).stream()
        .filter(load -> versions.contains(load.getVersion()))
        .toList();
  }

  /** Each step is refused if the label was forgotten meanwhile, since it may be in use again. */
  private static List<StoreOperation> labelDeletions(List<CatalogProto.Load> loads) {
    List<StoreOperation> steps = new ArrayList<>();
    for (CatalogProto.Load load : loads) {
      steps.add(
          new StoreOperation.Check(LoadRecords.versionPath(load.getVersion()), StoreOperation.ANY));
      steps.add(
          new StoreOperation.Delete(LoadRecords.labelPath(load.getLabel()), StoreOperation.ANY));
    }
    return steps;
  }

  private void delete(List<Long> versions) {
    if (!versions.isEmpty()) {
      announceTrimming(Collections.max(versions));
      entries.apply(versions.stream().map(LoadTrimmer::deletion).toList());
    }
  }

  private static StoreOperation deletion(long version) {
    return new StoreOperation.Delete(LoadRecords.versionPath(version), StoreOperation.ANY);
  }

  /** Deletes each record before this version that has a label, together with its labels. */
  void dropLabelledBefore(long limit) {
    List<Long> versions =
        entries.numbers(CatalogEntries.LOADS).stream().filter(version -> version < limit).toList();
    List<CatalogProto.Load> commits =
        LoadRecords.read(entries, versions).stream()
            .filter(commit -> !labelled(commit).isEmpty())
            .toList();
    if (!commits.isEmpty()) {
      announceTrimming(commits.getLast().getVersion());
    }
    for (CatalogProto.Load commit : commits) {
      CatalogEntries.retryUntil(
          () -> {
            List<StoreOperation> steps = labelDeletions(unarchived(List.of(commit)));
            steps.add(deletion(commit.getVersion()));
            return entries.apply(steps)
                || LoadRecords.read(entries, List.of(commit.getVersion())).isEmpty();
          });
    }
  }

  void invalidateCache() {
    counted.clear();
  }
}
