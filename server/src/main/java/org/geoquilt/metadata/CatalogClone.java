package org.geoquilt.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.EntryFormat;
import org.geoquilt.metadata.lease.ForcedRecoveries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.VersionLeaps;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.StoreImage;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * The edits that make a stopped copy of the catalog that of a cluster of its own. Each coordinator
 * makes them alone, before it serves, so they depend only on the copy and the new ensemble.
 *
 * <p>A clone keeps the id that its segments carry. Its <em>identity</em>, which coordinators
 * compare and all nodes remember, is that id and a mark. See journal/clones.md.
 */
public final class CatalogClone {
  /** A Scalar: the mark. Only a clone has it. */
  private static final String PATH = CatalogEntries.escapedPath(CatalogEntries.NOTES, "clone");

  private static final String SEPARATOR = "+";

  private CatalogClone() {}

  /**
   * Gives the copy a new identity, and forgets all that the original's processes had in it. Ids
   * leap ahead, since workers that were copied a little later hold parts under the next ones.
   */
  public static List<StoreOperation> edit(StoreImage copy, Ensemble ensemble) {
    List<StoreOperation> edit = new ArrayList<>(forgettingAddresses(copy));
    copy.ephemerals()
        .forEach(path -> edit.add(new StoreOperation.Delete(path, StoreOperation.ANY)));
    long nextId = number(copy, CatalogEntries.IDS).orElseThrow() + ForcedRecoveries.IDS_SKIPPED;
    edit.add(new StoreOperation.Replace(CatalogEntries.IDS, scalar(nextId), StoreOperation.ANY));
    String origin = CopyHistory.of(copy).cluster() + " " + ensemble;
    edit.add(VersionLeaps.planning(copy, CopyHistory.of(copy).version()));
    byte[] mark = scalar(Hashing.sha256().hashString(origin, UTF_8).asLong());
    edit.add(
        isClone(copy)
            ? new StoreOperation.Replace(PATH, mark, StoreOperation.ANY)
            : new StoreOperation.Create(PATH, mark, false));
    return edit;
  }

  /** Nobody can call a member after this, until that member has joined again. */
  public static List<StoreOperation> forgettingAddresses(StoreImage copy) {
    List<StoreOperation> edit = new ArrayList<>();
    for (String name : copy.list(CatalogEntries.MEMBERS)) {
      CatalogProto.Member.Builder member = member(copy, name).orElseThrow().toBuilder();
      edit.add(
          new StoreOperation.Replace(
              CatalogEntries.path(CatalogEntries.MEMBERS, name),
              CatalogEntries.encode(member.clearAddress().clearIncarnation().build()),
              StoreOperation.ANY));
    }
    return edit;
  }

  /** The address at which a member last joined, unless that has been forgotten. */
  public static Optional<String> lastAddress(StoreImage copy, String name) {
    return member(copy, name).map(CatalogProto.Member::getAddress).filter(it -> !it.isEmpty());
  }

  public static boolean isClone(StoreImage copy) {
    return copy.read(PATH).isPresent();
  }

  static boolean isClone(String identity) {
    return identity.contains(SEPARATOR);
  }

  static String identity(String cluster, StoreImage copy) {
    return identity(cluster, number(copy, PATH));
  }

  static String identity(String cluster, CatalogEntries entries) {
    return identity(cluster, entries.number(PATH));
  }

  private static String identity(String cluster, Optional<Long> mark) {
    return cluster + mark.map(it -> SEPARATOR + Long.toHexString(it)).orElse("");
  }

  /** The id that a cluster shares with its clones. */
  static String family(String identity) {
    return isClone(identity) ? identity.substring(0, identity.indexOf(SEPARATOR)) : identity;
  }

  private static Optional<CatalogProto.Member> member(StoreImage copy, String name) {
    String path = CatalogEntries.path(CatalogEntries.MEMBERS, name);
    return copy.read(path)
        .map(data -> EntryFormat.decode(path, data, CatalogProto.Member.parser()));
  }

  private static Optional<Long> number(StoreImage copy, String path) {
    return copy.read(path)
        .map(data -> EntryFormat.decode(path, data, CatalogProto.Scalar.parser()).getValue());
  }

  private static byte[] scalar(long value) {
    return CatalogEntries.encode(CatalogEntries.scalar(value));
  }
}
