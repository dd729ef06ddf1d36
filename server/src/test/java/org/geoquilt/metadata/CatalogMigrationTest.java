package org.geoquilt.metadata;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Maps;
import com.google.protobuf.Parser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.catalog.Part;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble;
import org.geoquilt.metadata.zookeeper.MemoryEnsemble.Fault;
import org.geoquilt.metadata.zookeeper.MetadataStore;
import org.geoquilt.metadata.zookeeper.StoreCopy;
import org.geoquilt.node.StoredRelease;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The catalog that release 0.1 wrote, in memory, so that its migration can be cut off anywhere. */
class CatalogMigrationTest {
  /** As the killed nodes left it, with their ephemeral entries. */
  private static final Map<String, MetadataStore.Entry> RUNNING = new TreeMap<>();

  private static final Map<String, MetadataStore.Entry> STOPPED =
      Maps.filterKeys(RUNNING, path -> !path.startsWith(CatalogEntries.ALIVE + "/"));

  @BeforeAll
  static void read(@TempDir Path directory) throws IOException {
    StoredRelease.FIRST.unpackInto(directory);
    RUNNING.putAll(
        StoreCopy.read(directory.resolve("coordinator-1/zookeeper"), CatalogEntries.TOP));
  }

  private static Map<String, String> bytesIn(MemoryEnsemble ensemble) {
    return Maps.transformValues(
        ensemble.entries(), entry -> HexFormat.of().formatHex(entry.data()));
  }

  private static MemoryEnsemble migrated() {
    MemoryEnsemble ensemble = new MemoryEnsemble(STOPPED);
    new Catalog(ensemble.connect()).create();
    return ensemble;
  }

  @Test
  void everyEntryIsRewrittenAndSaysWhatItSaid() {
    MemoryEnsemble ensemble = migrated();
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
    assertThat(catalog.lineage().orElseThrow().starts()).hasSize(4);
    assertThat(catalog.retention().snapshots()).hasSizeGreaterThan(1);
    assertThat(catalog.latest().requireTable("spots").parts()).anyMatch(Part::tombstones);
    assertThat(catalog.latest().requireTable("rivers").geometry().giants()).isEqualTo(2);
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

  @Test
  void itMayBeKilledAtEveryStep() {
    Map<String, String> expected = bytesIn(migrated());
    int steps = 0;
    while (isKilledAt(steps, Fault.LOSE_REQUEST, expected)
        && isKilledAt(steps, Fault.LOSE_ANSWER, expected)) {
      steps++;
    }
    assertThat(steps).isGreaterThanOrEqualTo(10);
  }

  /** False if the migration has fewer steps. */
  private static boolean isKilledAt(int step, Fault last, Map<String, String> expected) {
    MemoryEnsemble ensemble = new MemoryEnsemble(STOPPED);
    MemoryEnsemble.Client killed = ensemble.connect();
    AtomicInteger sent = new AtomicInteger();
    killed.setFaults(
        () ->
            sent.incrementAndGet() <= step
                ? Fault.NONE
                : sent.get() == step + 1 ? last : Fault.UNREACHABLE);
    Throwable _ = catchThrowable(new Catalog(killed)::create);

    Catalog next = new Catalog(ensemble.connect());
    if (!bytesIn(ensemble).equals(expected)) {
      assertThatThrownBy(next::lineage).hasMessageContaining("still that of release 0.1");
    }
    // Release 0.1 needs the head to start: it gets that only while nothing at all has changed.
    if (EntryFormat.isLegacy(ensemble.entries().get(CatalogEntries.HEAD).data())) {
      assertThat(bytesIn(ensemble)).isEqualTo(bytesIn(new MemoryEnsemble(STOPPED)));
    }
    next.create();
    assertThat(bytesIn(ensemble)).isEqualTo(expected);
    return sent.get() > step;
  }

  @Test
  void anotherCoordinatorMayOvertakeItAtEveryStepAndCommit() {
    AtomicInteger sent = new AtomicInteger();
    for (int step = 0; step <= sent.get(); step++) {
      MemoryEnsemble ensemble = new MemoryEnsemble(STOPPED);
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

  @Test
  void itChangesNothingWhileANodeOfTheOldReleaseIsUp() {
    MemoryEnsemble ensemble = new MemoryEnsemble(RUNNING);
    Catalog catalog = new Catalog(ensemble.connect());

    assertThatThrownBy(catalog::create).hasMessageContaining("stop every node");
    assertThat(catalog.membersToStop()).contains("worker-1");
    assertThat(ensemble.entries()).isEqualTo(RUNNING);
  }

  /** What the writers of today make of a value is what the frozen reader made of it. */
  @Test
  void chunksAndUsersAreWrittenAsTheyWereMigrated() {
    MemoryEnsemble ensemble = migrated();
    CatalogEntries entries = new CatalogEntries(ensemble.connect());
    CatalogProto.Root root = new VersionReader(entries).head().value();
    for (long id : root.getTablesList()) {
      CatalogProto.TableIndex index = chunk(entries, id, CatalogProto.TableIndex.parser());
      assertThat(
              ChunkMessages.tableIndex(
                  ChunkMessages.table(index, List.of()), index.getPartRunsList()))
          .isEqualTo(index);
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
    assertThat(HexFormat.of().formatHex(entry)).startsWith("475143540000000208ac02");
    for (int bit = 0; bit < Byte.SIZE * entry.length; bit++) {
      byte[] changed = entry.clone();
      changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThatThrownBy(() -> EntryFormat.decode("it", changed, CatalogProto.Scalar.parser()))
          .hasMessageContaining("cannot read it");
    }
  }
}
