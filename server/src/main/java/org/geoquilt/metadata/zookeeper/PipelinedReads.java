package org.geoquilt.metadata.zookeeper;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;

/** Reads entries in one round trip but in separate requests, so that no reply is too long. */
final class PipelinedReads {
  private PipelinedReads() {}

  /** Returns the results in order. The client answers every request, if only with an error. */
  static List<OpResult> of(ZooKeeper zooKeeper, List<String> paths) throws InterruptedException {
    List<BlockingQueue<OpResult>> answers = new ArrayList<>();
    for (String path : paths) {
      BlockingQueue<OpResult> answer = new LinkedBlockingQueue<>();
      answers.add(answer);
      zooKeeper.getData(
          path,
          false,
          (code, _, _, data, stat) ->
              answer.add(
                  code == KeeperException.Code.OK.intValue()
                      ? new OpResult.GetDataResult(data, stat)
                      : new OpResult.ErrorResult(code)),
          null);
    }
    List<OpResult> results = new ArrayList<>();
    for (BlockingQueue<OpResult> answer : answers) {
      results.add(answer.take());
    }
    return results;
  }
}
