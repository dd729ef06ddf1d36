package org.geoquilt.metadata;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.entry.CatalogEntries;
import org.geoquilt.metadata.entry.CommitPriority;
import org.geoquilt.metadata.label.LoadRecord;
import org.geoquilt.metadata.label.LoadRecords;
import org.geoquilt.metadata.proto.CatalogProto;
import org.geoquilt.metadata.version.CatalogVersion;
import org.geoquilt.metadata.version.CommitAttempt;
import org.geoquilt.metadata.version.VersionLeaps;
import org.geoquilt.metadata.version.VersionReader;
import org.geoquilt.metadata.zookeeper.StoreOperation;

/**
 * A fencing token for loads that one gateway asks another to commit. It lets the sender learn for
 * certain what became of a load that got no answer.
 *
 * <p>A load travels with the token that its sender knows. The committer reads the head and then the
 * token, and commits only loads that have that token. A sender in doubt replaces the token and
 * rewrites the head in one transaction. After that, no committer can commit the load, however long
 * it was paused, and the records of the versions so far tell whether one has.
 */
public final class CommitFence {
  static final String PATH = CatalogEntries.escapedPath(CatalogEntries.NOTES, "commit-fence");

  /**
   * One attempt to have a load committed.
   *
   * @param id random and negative, so that no lease has it
   * @param after a version that the sender had seen before the attempt
   * @param author the random number that tells that version from any other of its number, or 0
   * @param timeline that of the snapshot on which the load began
   * @param rights is empty if the load's rights need no further check
   */
  public record Ticket(
      long id, long token, long after, long author, int timeline, Optional<RightsBasis> rights) {
    public Ticket presuming(Optional<RightsBasis> basis) {
      return new Ticket(id, token, after, author, timeline, basis);
    }
  }

  private final CatalogEntries entries;
  private final VersionReader versions;
  private final LoadRecords loads;
  private volatile long lastToken;

  CommitFence(CatalogEntries entries, VersionReader versions, LoadRecords loads) {
    this.entries = entries;
    this.versions = versions;
    this.loads = loads;
  }

  /** Returns a new ticket. It asks the catalog nothing, so its token may be out of date. */
  public Ticket newTicket(int timeline) {
    CatalogProto.Root seen =
        versions.newest().map(CatalogVersion::root).orElse(CatalogProto.Root.getDefaultInstance());
    return new Ticket(
        ThreadLocalRandom.current().nextLong() | Long.MIN_VALUE,
        lastToken,
        seen.getVersion(),
        seen.getAuthor(),
        timeline,
        Optional.empty());
  }

  /** Notes the token that a committer has reported, for the tickets to come. */
  public void learn(long token) {
    lastToken = token;
  }

  /** Reads the token. It is 0 until a sender has first been in doubt. */
  long readToken() {
    long token = entries.number(PATH).orElse(0L);
    lastToken = token;
    return token;
  }

  /**
   * Returns the load that committed under the ticket. If there is none, there never will be.
   *
   * @throws SqlException 08007 if there is no telling
   */
  public Optional<LoadRecord> resolve(Ticket ticket) {
    try {
      new CommitPriority(entries).retry(() -> Optional.of(ticket.token()).filter(this::tryRevoke));
      long head = versions.head().value().getVersion();
      Optional<LoadRecord> committed =
          loads.at(new VersionLeaps(entries, versions).between(ticket.after(), head)).stream()
              .filter(load -> load.id() == ticket.id())
              .findAny();
      if (committed.isPresent() || loads.trimmedThrough() <= ticket.after()) {
        return committed;
      }
    } catch (SqlException unreachable) {
      throw CommitAttempt.unknown(unreachable);
    }
    throw CommitAttempt.unknown(null);
  }

  /** Returns whether the token is known to be gone. If so, reads see all that came before. */
  private boolean tryRevoke(long token) {
    if (!entries.catchUp()) {
      return false;
    }
    CatalogEntries.Read<CatalogProto.Root> head = versions.head();
    if (readToken() != token) {
      return true;
    }
    long next = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    byte[] data = CatalogEntries.encode(CatalogEntries.scalar(next));
    boolean revoked =
        entries.apply(
            List.of(
                new StoreOperation.Replace(
                    CatalogEntries.HEAD, CatalogEntries.encode(head.value()), head.revision()),
                token == 0
                    ? new StoreOperation.Create(PATH, data, false)
                    : new StoreOperation.Replace(PATH, data, StoreOperation.ANY)));
    if (revoked) {
      learn(next);
    }
    return revoked;
  }
}
