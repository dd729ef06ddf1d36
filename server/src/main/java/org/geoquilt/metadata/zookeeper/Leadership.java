package org.geoquilt.metadata.zookeeper;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.StateSummary;
import org.apache.zookeeper.server.util.ZxidUtils;

/** One server's term as ZooKeeper's leader, which remembers whom it has led, however briefly. */
public final class Leadership extends Leader {
  private final Set<Integer> joined = ConcurrentHashMap.newKeySet();

  private final DatingServer server;
  private volatile long committed;

  Leadership(QuorumPeer self, DatingServer server) throws IOException {
    super(self, server);
    this.server = server;
  }

  /**
   * The transaction that a read must wait for. No server can have applied a later one in this term,
   * and no later version has been given its time. Other writes that are only proposed are passed.
   */
  public long readIndex() {
    long beginning = ZxidUtils.makeZxid(ZxidUtils.getEpochFromZxid(server.getZxid()), 0);
    return Math.max(Math.max(committed, server.lastOfHead()), beginning);
  }

  /** Every transaction passes here before any server, this one too, is told to apply it. */
  @Override
  public void commit(long transaction) {
    committed = transaction;
    super.commit(transaction);
  }

  @Override
  public void commitAndActivate(long transaction, long designatedLeader) {
    committed = transaction;
    super.commitAndActivate(transaction, designatedLeader);
  }

  /** Every follower passes here before it is sent anything. */
  @Override
  public void waitForEpochAck(long id, StateSummary state)
      throws IOException, InterruptedException {
    joined.add((int) id);
    super.waitForEpochAck(id, state);
  }

  /** The numbers of the servers that follow now, or have begun to since the last call. */
  public Set<Integer> takeFollowers() {
    Set<Integer> followers = new HashSet<>();
    for (LearnerHandler follower : getLearners()) {
      followers.add(((Number) follower.getLearnerHandlerInfo().get("sid")).intValue());
    }
    for (int number : Set.copyOf(joined)) {
      joined.remove(number);
      followers.add(number);
    }
    return followers;
  }
}
