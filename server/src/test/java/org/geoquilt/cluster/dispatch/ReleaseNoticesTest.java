package org.geoquilt.cluster.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.geoquilt.rpc.RpcException;
import org.junit.jupiter.api.Test;

class ReleaseNoticesTest {
  @Test
  void testWorkerThatWasCutOffHearsOfEveryEndedQuery() throws InterruptedException {
    BlockingQueue<Long> heard = new LinkedBlockingQueue<>();
    AtomicInteger calls = new AtomicInteger();
    ReleaseNotices notices =
        new ReleaseNotices(
            (worker, query) -> {
              if (calls.incrementAndGet() <= 3) {
                throw new RpcException(worker, "it is cut off", null);
              }
              heard.add(query);
            });

    notices.send("worker-1", 1);
    notices.send("worker-1", 2);

    assertThat(Arrays.asList(heard.poll(1, TimeUnit.MINUTES), heard.poll(1, TimeUnit.MINUTES)))
        .containsExactlyInAnyOrder(1L, 2L);
  }
}
