package org.geoquilt.metadata.member;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/** The catalog's entry that names the keeper of row locks. It changes by compare-and-set. */
public final class LockKeeperRegister {
  private static final String PATH =
      CatalogEntries.escapedPath(CatalogEntries.NOTES, "lock-keeper");

  private final CatalogEntries entries;
  private final AtomicInteger recoveries = new AtomicInteger();

  public LockKeeperRegister(CatalogEntries entries) {
    this.entries = entries;
  }

  /** Counts the forced recoveries that this node has learned of. Each ends the keeper's term. */
  public int recoveriesSeen() {
    return recoveries.get();
  }

  public void noteRecovery() {
    recoveries.incrementAndGet();
  }

  /** Returns a recent term. */
  public LockKeeperTerm read() {
    return termOf(entry());
  }

  /** Returns whether the next term is known to have followed directly on the expected one. */
  public boolean tryReplace(LockKeeperTerm expected, LockKeeperTerm next) {
    Optional<CatalogEntries.Read<CatalogProto.LockKeeper>> old = entry();
    byte[] data =
        CatalogEntries.encode(
            CatalogProto.LockKeeper.newBuilder()
                .setTerm(next.number())
                .setGateway(next.gateway())
                .build());
    return termOf(old).equals(expected)
        && entries.apply(
            List.of(
                old.isPresent()
                    ? new StoreOperation.Replace(PATH, data, old.get().revision())
                    : new StoreOperation.Create(PATH, data, false)));
  }

  private Optional<CatalogEntries.Read<CatalogProto.LockKeeper>> entry() {
    return entries.read(PATH, CatalogProto.LockKeeper.parser());
  }

  private static LockKeeperTerm termOf(
      Optional<CatalogEntries.Read<CatalogProto.LockKeeper>> entry) {
    return entry
        .map(read -> new LockKeeperTerm(read.value().getTerm(), read.value().getGateway()))
        .orElse(LockKeeperTerm.NONE);
  }
}
