package org.geoquilt.metadata.zookeeper;

import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import org.apache.jute.Record;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.StatPersisted;
import org.apache.zookeeper.proto.SetDataRequest;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.PrepRequestProcessor;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.RequestProcessor;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.LeaderRequestProcessor;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.txn.TxnHeader;
import org.geoquilt.metadata.zookeeper.TransactionClock.Dating;

/**
 * A leader's server that dates transactions by a {@link TransactionClock}, in place of its own
 * machine's clock. A transaction's time is part of the tree's digest, so it must be set while the
 * transaction is prepared, and this replaces ZooKeeper's processor for that step.
 */
public final class DatingServer extends LeaderZooKeeperServer {
  /** At the start of a term, commits wait at most this long for a clock that has not settled. */
  private static final Duration SETTLING_LIMIT = Duration.ofSeconds(3);

  private final Dating dating;
  private volatile Preparer preparer;
  private volatile long lastOfHead;

  DatingServer(FileTxnSnapLog files, QuorumPeer peer, ZKDatabase database, Dating dating)
      throws IOException {
    super(files, peer, database);
    this.dating = dating;
  }

  /** The last transaction of this term that was dated to replace the head, or 0. */
  long lastOfHead() {
    return lastOfHead;
  }

  @Override
  protected void setupRequestProcessors() {
    super.setupRequestProcessors();
    preparer = new Preparer((PrepRequestProcessor) successorOf(firstProcessor));
    preparer.start();
    firstProcessor = new LeaderRequestProcessor(this, preparer);
  }

  @Override
  public void submitLearnerRequest(Request request) {
    preparer.processRequest(request);
  }

  private StatPersisted statOf(String path) {
    DataNode node = getZKDatabase().getNode(path);
    return node == null ? new StatPersisted() : node.stat;
  }

  /** ZooKeeper offers no way to reach the later processors, nor to make them. */
  private static RequestProcessor successorOf(RequestProcessor processor) {
    try {
      Field next = processor.getClass().getDeclaredField("nextProcessor");
      next.setAccessible(true);
      return (RequestProcessor) next.get(processor);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of ZooKeeper chains its processors otherwise", e);
    }
  }

  /** Passes requests on past the processor that was replaced, and stops that one at the end. */
  private record Bypass(PrepRequestProcessor replaced, RequestProcessor next)
      implements RequestProcessor {
    @Override
    public void processRequest(Request request) throws RequestProcessorException {
      next.processRequest(request);
    }

    @Override
    public void shutdown() {
      replaced.shutdown();
    }
  }

  private final class Preparer extends PrepRequestProcessor {
    private final TransactionClock clock =
        new TransactionClock(
            dating,
            () -> TransactionClock.micros(statOf(dating.head()).getMtime()),
            statOf(dating.barrier()).getMzxid() > statOf(dating.head()).getMzxid()
                ? TransactionClock.micros(statOf(dating.barrier()).getMtime())
                : 0);

    private final long began = System.nanoTime();
    private long dated = -1;

    Preparer(PrepRequestProcessor replaced) {
      super(DatingServer.this, new Bypass(replaced, successorOf(replaced)));
    }

    /** This is called for each step of a transaction, and a commit begins with the head. */
    @Override
    protected void pRequest2Txn(int type, long zxid, Request request, Record step)
        throws KeeperException, IOException, RequestProcessorException {
      String path = step instanceof SetDataRequest change ? change.getPath() : "";
      if (request.getHdr() == null) {
        request.setHdr(new TxnHeader(request.sessionId, request.cxid, zxid, 0, type));
      }
      if (path.equals(dating.head())) {
        boolean isCommit = dated != zxid;
        if ((isCommit && !dating.mayCommit().test(request.sessionId))
            || (!dating.isSettled().getAsBoolean()
                && System.nanoTime() - began < SETTLING_LIMIT.toNanos())) {
          // Its writer takes this for a lost race, and tries again.
          throw new KeeperException.BadVersionException(path);
        }
        // In this order: a read that does not wait for the commit has begun before its time.
        lastOfHead = zxid;
      }
      if (dated != zxid) {
        dated = zxid;
        request.getHdr().setTime(clock.next(path));
      }
      super.pRequest2Txn(type, zxid, request, step);
    }
  }
}
