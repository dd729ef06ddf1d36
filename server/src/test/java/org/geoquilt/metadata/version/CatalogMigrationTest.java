package org.geoquilt.metadata.version;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.catalog.Table;
import org.geoquilt.catalog.TableRule;
import org.geoquilt.metadata.AccountMessages;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.CatalogTest;
import org.geoquilt.metadata.CoordinatorStarts;
import org.geoquilt.metadata.Lineage;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble.Fault;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreCopy;
import org.geoquilt.node.StoredRelease;
import org.geoquilt.storage.PartRef;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The catalogs that earlier releases wrote, in memory, so that their migration can be cut off
 * anywhere.
 */
class CatalogMigrationTest {
  /** As the killed nodes left it, with their ephemeral entries. */
  private static final Map<String, MetadataStore.Entry> RUNNING = new TreeMap<>();

  private static final Map<String, MetadataStore.Entry> RUNNING_SECOND = new TreeMap<>();

  /**
   * The entries that the upgrade's commit writes, with chunk ids and times that differ each time.
   */
  private static final Pattern OF_THE_COMMIT =
      Pattern.compile("/geoquilt/(head|ids|(versions|chunks|writes)/.*|notes/=starts)");

  @BeforeAll
  static void read(@TempDir Path directory) throws IOException {
    StoredRelease.FIRST.unpackInto(directory);
    RUNNING.putAll(
        StoreCopy.read(directory.resolve("coordinator-1/zookeeper"), CatalogEntries.TOP));
    Path second = StoredRelease.SECOND.unpackInto(directory.resolve("second"));
    RUNNING_SECOND.putAll(
        StoreCopy.read(second.resolve("coordinator-1/zookeeper"), CatalogEntries.TOP));
  }

  private static Map<String, MetadataStore.Entry> stopped(int format) {
    return Maps.filterKeys(
        format == 1 ? RUNNING : RUNNING_SECOND,
        path -> !path.startsWith(CatalogEntries.ALIVE + "/"));
  }

  private static Map<String, String> bytesIn(MemoryEnsemble ensemble) {
    return Maps.transformValues(
        ensemble.entries(), entry -> HexFormat.of().formatHex(entry.data()));
  }

  private static MemoryEnsemble migrated(int format) {
    MemoryEnsemble ensemble = new MemoryEnsemble(stopped(format));
    new Catalog(ensemble.connect()).create();
    return ensemble;
  }

  @Test
  void everyEntryIsRewrittenAndSaysWhatItSaid() {
    MemoryEnsemble ensemble = migrated(1);
    Catalog catalog = new Catalog(ensemble.connect());

    assertThat(ensemble.entries().values())
        .allMatch(
            entry ->
                entry.data().length == 0
                    || new String(entry.data(), ISO_8859_1).startsWith("GQCT"));
    assertThat(catalog.minTiles()).isEqualTo(24);
    assertThat(catalog.note("throttle")).contains(7L << 20);
    assertThat(catalog.openWrites()).containsExactly(catalog.note("reservation").orElseThrow());
    assertThat(catalog.controller().orElseThrow()).startsWith("coordinator-");
    assertThat(catalog.members().all())
        .extracting(Member::role)
        .containsOnly(Member.Role.WORKER, Member.Role.COORDINATOR)
        .hasSize(7);
    assertThat(catalog.lineage().orElseThrow().starts()).hasSize(5);
    assertThat(catalog.retention().snapshots()).hasSizeGreaterThan(1);
    assertThat(catalog.latest().requireTable("spots").log().listedParts())
        .anyMatch(PartRef::tombstones);
    assertThat(catalog.latest().requireTable("rivers").geometry().giants()).isEqualTo(2);
  }

  /** The fixture is the catalog of release 0.2 after one CREATE TABLE AS, with no key or view. */
  @Test
  void testPlainTablesGetChangeLogs(@TempDir Path directory) throws IOException {
    new StoredRelease("release-0.2-plain").unpackInto(directory);
    var stored = StoreCopy.read(directory.resolve("coordinator-1/zookeeper"), CatalogEntries.TOP);
    var stopped = Maps.filterKeys(stored, path -> !path.startsWith(CatalogEntries.ALIVE + "/"));
    Catalog catalog = new Catalog(new MemoryEnsemble(stopped).connect());
    catalog.create();

    assertThat(catalog.latest().listedParts()).hasSize(1);
    assertThat(catalog.latest().requireTable("plain").pending()).isEmpty();
  }

  /** The one kind of entry that the fixture lacks, since only a lost race writes it. */
  @Test
  void aClaimedCutoverPriorityIsRead() {
    assertThat(
            EntryFormat.decode(
                    "note", HexFormat.of().parseHex("f976c0cbc801"), CatalogProto.Scalar.parser())
                .getValue())
        .isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testMigrationMayBeKilledAtEveryStep(int format) {
    MemoryEnsemble expected = migrated(format);
    int steps = 0;
    while (isKilledAt(format, steps, Fault.LOSE_REQUEST, expected)
        && isKilledAt(format, steps, Fault.LOSE_ANSWER, expected)) {
      steps++;
    }
    assertThat(steps).isGreaterThanOrEqualTo(format == 1 ? 10 : 5);
  }

  /** False if the migration has fewer steps. */
  private static boolean isKilledAt(int format, int step, Fault last, MemoryEnsemble expected) {
    MemoryEnsemble ensemble = new MemoryEnsemble(stopped(format));
    MemoryEnsemble.Client killed = ensemble.connect();
    AtomicInteger sent = new AtomicInteger();
    killed.setFaults(
        () ->
            sent.incrementAndGet() <= step
                ? Fault.NONE
                : sent.get() == step + 1 ? last : Fault.UNREACHABLE);
    Throwable _ = catchThrowable(new Catalog(killed)::create);

    Catalog next = new Catalog(ensemble.connect());
    Snapshot whole = new Catalog(expected.connect()).latest();
    if (EntryFormat.isEarlier(ensemble.entries().get(CatalogEntries.TOP).data())) {
      assertThatThrownBy(next::lineage).hasMessageContaining("still that of an earlier release");
    } else {
      assertThat(next.latest().namespace()).isEqualTo(whole.namespace());
    }
    // An earlier release needs the head to start: it gets that only while nothing at all has
    // changed.
    if (EntryFormat.isEarlier(ensemble.entries().get(CatalogEntries.HEAD).data())) {
      assertThat(bytesIn(ensemble)).isEqualTo(bytesIn(new MemoryEnsemble(stopped(format))));
    }
    next.create();
    Snapshot resumed = new Catalog(ensemble.connect()).latest();
    assertThat(resumed.version()).isEqualTo(whole.version());
    assertThat(resumed.namespace()).isEqualTo(whole.namespace());
    assertThat(resumed.layout()).isEqualTo(whole.layout());
    assertThat(bytesBesideTheCommit(ensemble)).isEqualTo(bytesBesideTheCommit(expected));
    assertThat(bytesOfEarlierVersions(format, ensemble))
        .isNotEmpty()
        .isEqualTo(bytesOfEarlierVersions(format, expected));
    assertThat(ensemble.entries().keySet())
        .filteredOn(path -> path.startsWith(CatalogEntries.CHUNKS))
        .hasSameSizeAs(
            Sets.filter(
                expected.entries().keySet(), path -> path.startsWith(CatalogEntries.CHUNKS)));
    return sent.get() > step;
  }

  /** The versions and chunks that the earlier release wrote. They hold every stored part. */
  private static Map<String, String> bytesOfEarlierVersions(int format, MemoryEnsemble ensemble) {
    return Maps.filterKeys(
        bytesIn(ensemble),
        path ->
            stopped(format).containsKey(path) && path.matches("/geoquilt/(versions|chunks)/.*"));
  }

  private static Map<String, String> bytesBesideTheCommit(MemoryEnsemble ensemble) {
    return Maps.filterKeys(bytesIn(ensemble), path -> !OF_THE_COMMIT.matcher(path).matches());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testUpgradeKeepsEveryTableAndBindsViewsAndKeys(int format) {
    Snapshot old = new Catalog(new MemoryEnsemble(stopped(format)).connect()).latest();
    Snapshot upgraded = new Catalog(migrated(format).connect()).latest();

    assertThat(upgraded.listedParts())
        .isNotEmpty()
        .isEqualTo(old.logs().stream().flatMap(log -> log.pending().stream()).toList());
    assertThat(upgraded.tables())
        .extracting(Table::rows)
        .isEqualTo(Lists.transform(old.tables(), Table::rows));
    assertThat(upgraded.tables())
        .extracting(Table::oid)
        .isEqualTo(Lists.transform(old.tables(), Table::id));
    assertThat(upgraded.namespace().viewsOn(upgraded.requireTable("spots").oid()))
        .extracting(Table::name)
        .contains("kinds");
    Table ruled = upgraded.requireTable("ruled");
    assertThat(ruled.indexes()).isNotEmpty().hasSameSizeAs(ruled.rules(TableRule.Key.class));
  }

  /** A version that the upgrade has made must not pass for one of a history that was lost. */
  @Test
  void testUpgradeDoesNotHideThatTheCatalogWentBack() {
    Lineage upgraded = new Catalog(migrated(2).connect()).lineage().orElseThrow();
    List<Lineage.Start> oldStarts =
        CoordinatorStarts.read(new CatalogEntries(new MemoryEnsemble(stopped(2)).connect()));
    Lineage seenByAWorker =
        new Lineage(upgraded.cluster(), upgraded.recoveries(), upgraded.version(), oldStarts);
    assertThat(upgraded.conflictWith(seenByAWorker)).isPresent();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testAnotherCoordinatorMayOvertakeItAtEveryStepAndCommit(int format) {
    AtomicInteger sent = new AtomicInteger();
    for (int step = 0; step <= sent.get(); step++) {
      MemoryEnsemble ensemble = new MemoryEnsemble(stopped(format));
      MemoryEnsemble.Client slow = ensemble.connect();
      Catalog fast = new Catalog(ensemble.connect());
      int overtaken = step;
      sent.set(0);
      slow.setFaults(
          () -> {
            if (sent.getAndIncrement() == overtaken) {
              fast.create();
              fast.update(
                  fast.openWrite(), base -> new CatalogChange(CatalogTest.withPart(base, 999)));
            }
            return Fault.NONE;
          });
      Catalog catalog = new Catalog(slow);
      catalog.create();
      assertThat(catalog.latest().table("t").isPresent()).isEqualTo(step < sent.get());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void testNothingChangesWhileANodeOfTheOldReleaseIsUp(int format) {
    Map<String, MetadataStore.Entry> running = format == 1 ? RUNNING : RUNNING_SECOND;
    MemoryEnsemble ensemble = new MemoryEnsemble(running);
    Catalog catalog = new Catalog(ensemble.connect());

    assertThatThrownBy(catalog::create).hasMessageContaining("stop every node");
    assertThat(catalog.membersToStop()).contains("worker-1");
    assertThat(ensemble.entries()).isEqualTo(running);
  }

  /** What the writers of today make of a value is what the frozen reader made of it. */
  @Test
  void chunksAndUsersAreWrittenAsTheyWereMigrated() {
    MemoryEnsemble ensemble = migrated(1);
    CatalogEntries entries = new CatalogEntries(ensemble.connect());
    VersionReader versions = new VersionReader(entries);
    CatalogProto.Root root = versions.root(versions.head().value().getVersion() - 1).orElseThrow();
    assertThat(root.getTablesList()).isNotEmpty();
    for (long id : root.getTablesList()) {
      CatalogProto.TableIndex index = chunk(entries, id, CatalogProto.TableIndex.parser());
      Table table = ChunkMessages.table(index, List.of(), List.of());
      assertThat(
              ChunkMessages.table(ChunkMessages.tableIndex(table, List.of()), List.of(), List.of()))
          .isEqualTo(table);
      for (long run : index.getPartRunsList()) {
        CatalogProto.PartRun parts = chunk(entries, run, CatalogProto.PartRun.parser());
        assertThat(ChunkMessages.partRun(ChunkMessages.parts(parts))).isEqualTo(parts);
      }
    }
    CatalogProto.Accounts users =
        entries
            .value(CatalogEntries.NOTES + "/users", CatalogProto.Accounts.parser())
            .orElseThrow();
    assertThat(AccountMessages.message(users.getStamp(), AccountMessages.accounts(users)))
        .isEqualTo(users);
  }

  private static <T> T chunk(CatalogEntries entries, long id, Parser<T> parser) {
    return entries.value(CatalogEntries.path(CatalogEntries.CHUNKS, id), parser).orElseThrow();
  }

  @Test
  void anEntryThatIsDamagedOrOfALaterFormatIsRefused() {
    byte[] entry = EntryFormat.encode(CatalogEntries.scalar(300));
    assertThat(HexFormat.of().formatHex(entry)).startsWith("475143540000000508ac02");
    for (int bit = 0; bit < Byte.SIZE * entry.length; bit++) {
      byte[] changed = entry.clone();
      changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThatThrownBy(() -> EntryFormat.decode("it", changed, CatalogProto.Scalar.parser()))
          .hasMessageContaining("cannot read it");
    }
  }
}
