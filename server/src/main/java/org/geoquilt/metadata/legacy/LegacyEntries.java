package org.geoquilt.metadata.legacy;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Map.entry;

import com.google.protobuf.MessageLite;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.storage.store.LegacyFormat;

/**
 * Reads the catalog of release 0.1 as messages of {@code catalog.proto}. Frozen: it describes bytes
 * that exist, and knows none of today's classes.
 *
 * <p>An entry starts with four bytes that were a hash of a Java record's declaration, and that now
 * only tell the kinds apart. Its fields follow, as {@link LegacyInput} spells them, in the order in
 * which they are read here.
 */
public final class LegacyEntries {
  private static final Map<Integer, Function<LegacyEntries, MessageLite>> KINDS =
      Map.ofEntries(
          entry(0x790F4FC3, LegacyEntries::identity),
          entry(0x574EAF6D, LegacyEntries::scalar), // the next id
          entry(0xFEF0BD27, LegacyEntries::scalar), // a serial column's last number
          entry(0x2F66FDDD, LegacyEntries::scalar), // a node's oldest pin
          entry(0x82007553, LegacyEntries::scalar), // the note min-tiles
          entry(0xCBC076F9, LegacyEntries::scalar), // the note claimed-right-of-way
          entry(0x4BD76E48, LegacyEntries::scalar), // the note reservation
          entry(0x6AB9A61B, LegacyEntries::scalar), // the note throttle
          entry(0x844F48CE, LegacyEntries::starts),
          entry(0x7376453F, LegacyEntries::member),
          entry(0x5665BA87, LegacyEntries::lease),
          entry(0xBB186502, LegacyEntries::root),
          entry(0x7A49006F, LegacyEntries::tableIndex),
          entry(0x87154121, LegacyEntries::partRun),
          entry(0xCE4DE1A9, LegacyEntries::layoutIndex),
          entry(0x09973C0E, LegacyEntries::tileRun),
          entry(0xD1314116, LegacyEntries::load),
          entry(0x284B986D, LegacyEntries::stamp),
          entry(0x838F7EF5, LegacyEntries::accounts));

  private final LegacyInput in;

  private LegacyEntries(LegacyInput in) {
    this.in = in;
  }

  public static boolean recognises(byte[] entry) {
    return entry.length >= Integer.BYTES && KINDS.containsKey(littleEndian(entry).getInt());
  }

  public static MessageLite read(byte[] entry) {
    ByteBuffer bytes = littleEndian(entry);
    MessageLite message =
        KINDS.get(bytes.getInt()).apply(new LegacyEntries(new LegacyInput(bytes)));
    checkArgument(!bytes.hasRemaining(), "bytes are left over");
    return message;
  }

  private static ByteBuffer littleEndian(byte[] entry) {
    return ByteBuffer.wrap(entry).order(ByteOrder.LITTLE_ENDIAN);
  }

  private MessageLite identity() {
    return CatalogProto.Identity.newBuilder()
        .setCluster(in.text())
        .setRecoveries(in.smallNumber())
        .build();
  }

  private MessageLite scalar() {
    return CatalogProto.Scalar.newBuilder().setValue(in.number()).build();
  }

  private MessageLite starts() {
    return CatalogProto.Starts.newBuilder().addAllStarts(in.records(this::start)).build();
  }

  private CatalogProto.Starts.Start start() {
    return CatalogProto.Starts.Start.newBuilder()
        .setNumber(in.number())
        .setToken(in.number())
        .setVersion(in.number())
        .build();
  }

  private MessageLite member() {
    return CatalogProto.Member.newBuilder()
        .setName(in.present().text())
        .setRole(memberRole(in.text()))
        .setAddress(in.text())
        .setHost(in.text())
        .setIncarnation(in.number())
        .setDraining(in.flag())
        .build();
  }

  private static CatalogProto.Member.Role memberRole(String word) {
    return switch (word) {
      case "WORKER" -> CatalogProto.Member.Role.ROLE_WORKER;
      case "GATEWAY" -> CatalogProto.Member.Role.ROLE_GATEWAY;
      case "COORDINATOR" -> CatalogProto.Member.Role.ROLE_COORDINATOR;
      default -> throw new IllegalArgumentException("a member that is a " + word);
    };
  }

  private MessageLite lease() {
    CatalogProto.Lease.Builder lease = CatalogProto.Lease.newBuilder();
    in.optionalText().ifPresent(lease::setName);
    return lease.setLoad(in.flag()).setToken(in.text()).addAllFrozenTables(in.numbers()).build();
  }

  private MessageLite root() {
    return CatalogProto.Root.newBuilder()
        .setVersion(in.number())
        .setAuthor(in.number())
        .addAllTables(in.numbers())
        .setLayout(in.number())
        .addAllDropped(in.numbers())
        .build();
  }

  private MessageLite tableIndex() {
    CatalogProto.TableIndex.Builder table =
        CatalogProto.TableIndex.newBuilder()
            .setId(in.present().number())
            .setName(in.text())
            .addAllColumns(in.records(this::column))
            .addAllRules(in.records(this::rule));
    checkArgument(in.records(this::part).isEmpty(), "a table's index has parts");
    return table
        .setDeletions(in.number())
        .setKeyWrites(in.number())
        .addAllPartRuns(in.numbers())
        .build();
  }

  private CatalogProto.Column column() {
    return CatalogProto.Column.newBuilder()
        .setName(in.text())
        .setTypeOid(LegacyFormat.typeOid(in.text()))
        .addAllModifiers(in.texts())
        .setNotNull(in.flag())
        .setSerial(in.flag())
        .build();
  }

  private CatalogProto.Rule rule() {
    CatalogProto.Rule.Builder rule = CatalogProto.Rule.newBuilder();
    switch (in.unsigned()) {
      case 0 -> rule.getCheckBuilder().setName(in.text()).setCondition(in.text());
      case 1 -> rule.getDefaultValueBuilder().setColumn(in.text()).setExpression(in.text());
      case 2 -> rule.getGeneratedBuilder().setColumn(in.text()).setExpression(in.text());
      case 3 -> rule.setIdentityColumn(in.text());
      case 4 ->
          rule.getKeyBuilder().setName(in.text()).addAllColumns(in.texts()).setPrimary(in.flag());
      case 5 ->
          rule.getViewBuilder()
              .setQuery(in.text())
              .addAllUses(in.texts())
              .setMaterialised(in.flag())
              .setReadable(in.flag());
      default -> throw new IllegalArgumentException("a rule of an unknown kind");
    }
    return rule.build();
  }

  private MessageLite partRun() {
    return CatalogProto.PartRun.newBuilder().addAllParts(in.records(this::part)).build();
  }

  private CatalogProto.Part part() {
    long id = in.number();
    return CatalogProto.Part.newBuilder()
        .setId(id)
        .setNonce(LegacyFormat.nonce(id))
        .setTombstones(in.flag())
        .setRows(in.number())
        .addAllFootprint(in.present().packed())
        .setGeometry(geometry())
        .build();
  }

  private CatalogProto.GeometrySummary geometry() {
    return CatalogProto.GeometrySummary.newBuilder()
        .setMinX(in.present().present().real())
        .setMinY(in.real())
        .setMaxX(in.real())
        .setMaxY(in.real())
        .setHasPoints(in.flag())
        .setHasEmpties(in.flag())
        .setShapes(in.number())
        .setGiants(in.number())
        .setArea(in.real())
        .setSpan(in.real())
        .setBulge(in.real())
        .addAllSrids(in.records(in::smallNumber))
        .addAllWidest(in.records(this::wideShape))
        .build();
  }

  private CatalogProto.GeometrySummary.WideShape wideShape() {
    return CatalogProto.GeometrySummary.WideShape.newBuilder()
        .setHomeKey(in.number())
        .setSpan(in.real())
        .build();
  }

  private MessageLite layoutIndex() {
    return CatalogProto.LayoutIndex.newBuilder().addAllTileRuns(in.numbers()).build();
  }

  private MessageLite tileRun() {
    Map<String, Integer> workers = new LinkedHashMap<>();
    return CatalogProto.TileRun.newBuilder()
        .addAllTiles(in.records(() -> tile(workers)))
        .addAllWorkers(workers.keySet())
        .build();
  }

  private CatalogProto.TileRun.Tile tile(Map<String, Integer> workers) {
    CatalogProto.TileRun.Tile.Builder tile =
        CatalogProto.TileRun.Tile.newBuilder()
            .setLevel(in.present().smallNumber())
            .setFirstKey(in.number())
            .setWeight(in.real());
    in.texts()
        .forEach(name -> tile.addReplicas(workers.computeIfAbsent(name, _ -> workers.size())));
    return tile.build();
  }

  private MessageLite load() {
    CatalogProto.Load.Builder load = CatalogProto.Load.newBuilder().setId(in.number());
    in.optionalText().ifPresent(load::setLabel);
    checkArgument(in.text().equals("COMMITTED"), "a load that is not committed");
    return load.setVersion(in.number()).setRows(in.number()).build();
  }

  private MessageLite stamp() {
    return CatalogProto.AccountsStamp.newBuilder().setRandom(in.text()).build();
  }

  private MessageLite accounts() {
    return CatalogProto.Accounts.newBuilder()
        .setStamp(in.present().text())
        .setSecret(in.present().text())
        .addAllUsers(in.records(this::user))
        .build();
  }

  private CatalogProto.User user() {
    CatalogProto.User.Builder user = CatalogProto.User.newBuilder().setName(in.text());
    user.getVerifierBuilder()
        .setIterations(in.present().smallNumber())
        .setSalt(in.text())
        .setStoredKey(in.text())
        .setServerKey(in.text());
    user.setMayLogIn(in.flag());
    in.texts().forEach(word -> user.addRoles(userRole(word)));
    return user.build();
  }

  private static CatalogProto.User.Role userRole(String word) {
    return switch (word) {
      case "READER" -> CatalogProto.User.Role.ROLE_READER;
      case "LOADER" -> CatalogProto.User.Role.ROLE_LOADER;
      case "ADMINISTRATOR" -> CatalogProto.User.Role.ROLE_ADMINISTRATOR;
      default -> throw new IllegalArgumentException("a user who is a " + word);
    };
  }
}
