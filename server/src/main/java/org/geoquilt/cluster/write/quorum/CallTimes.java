package org.geoquilt.cluster.write.quorum;

import java.util.ArrayList;
import java.util.List;

/** Times an epoch's calls to the workers, for its {@link EpochEvent}. Thread-safe. */
final class CallTimes {
  private record Reply(String worker, long arrived, long nanosAtWorker) {}

  private final List<Reply> replies = new ArrayList<>();
  private int calls;
  private long firstSent;
  private long sendingNanos;

  /** Notes that so many calls were started between that time and now. */
  synchronized void noteSent(int count, long began) {
    firstSent = calls == 0 ? began : firstSent;
    calls += count;
    sendingNanos += System.nanoTime() - began;
  }

  synchronized void noteReply(String worker, long nanosAtWorker) {
    replies.add(new Reply(worker, System.nanoTime(), nanosAtWorker));
  }

  synchronized void describe(EpochEvent event) {
    event.calls = calls;
    event.replies = replies.size();
    event.send = EpochEvent.millis(sendingNanos);
    if (!replies.isEmpty()) {
      event.halfOfReplies = arrivalOf(calls / 2);
      event.nineTenthsOfReplies = arrivalOf(calls * 9 / 10);
      event.lastReply = arrivalOf(calls);
      event.lastWorker = replies.getLast().worker();
      long[] atWorker = replies.stream().mapToLong(Reply::nanosAtWorker).sorted().toArray();
      event.medianAtWorker = EpochEvent.millis(atWorker[atWorker.length / 2]);
      event.longestAtWorker = EpochEvent.millis(atWorker[atWorker.length - 1]);
    }
  }

  /** The last reply stands for those that have not come. */
  private double arrivalOf(int index) {
    return EpochEvent.millis(
        replies.get(Math.min(index, replies.size() - 1)).arrived() - firstSent);
  }
}
