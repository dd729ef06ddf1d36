package org.geoquilt.client;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs clients side by side. */
public final class ParallelClients {
  /** What the client of one number does. */
  public interface Work {
    void run(int number) throws IOException, SQLException, InterruptedException;
  }

  private ParallelClients() {}

  /** Waits for all of them, then throws the first one's failure, if any failed. */
  public static void run(int count, Work work) throws SQLException, InterruptedException {
    try (ExecutorService pool = Executors.newFixedThreadPool(Math.max(1, count))) {
      List<Future<?>> running = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        int number = i;
        running.add(
            pool.submit(
                () -> {
                  work.run(number);
                  return null;
                }));
      }
      for (Future<?> one : running) {
        one.get();
      }
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(e.getCause());
      if (e.getCause() instanceof IOException failure) {
        throw new UncheckedIOException(failure);
      }
      throw e.getCause() instanceof SQLException failure ? failure : new SQLException(e.getCause());
    }
  }
}
