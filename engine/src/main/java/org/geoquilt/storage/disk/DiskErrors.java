package org.geoquilt.storage.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;

/** Turns a failed file operation into an error that says what to do about it. */
public final class DiskErrors {
  /** The caller has stopped waiting for an operation, which may yet take place. */
  static final class HungDiskException extends IOException {
    HungDiskException() {
      super(DiskHealth.HUNG);
    }
  }

  private DiskErrors() {}

  public static SqlException of(String action, Path directory, IOException cause) {
    String reason = reason(cause);
    if (cause instanceof HungDiskException) {
      return new SqlException(
          SqlState.UNAVAILABLE,
          "the gateway could not " + action + ": " + reason,
          "Use another gateway.",
          cause);
    }
    boolean full = meansFull(cause);
    return new SqlException(
        full ? SqlState.DISK_FULL : SqlState.IO_ERROR,
        "could not " + action + " in " + directory + ": " + reason,
        full ? "Free some space or add workers, then try again." : null,
        cause);
  }

  /** The JDK passes on errno only as the C library's message, or as the exception's class. */
  static String reason(IOException failure) {
    String reason =
        failure instanceof FileSystemException named ? named.getReason() : failure.getMessage();
    return reason == null ? failure.toString() : reason;
  }

  public static boolean meansFull(IOException failure) {
    return reason(failure).contains("No space left") || reason(failure).contains("quota exceeded");
  }
}
