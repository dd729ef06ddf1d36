package org.geoquilt.client.source;

import com.google.common.base.Suppliers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.geoquilt.client.UnknownOutcomeException;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.HttpStatusFamily;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Reads and writes S3 objects as streams, without a copy on this machine. Each request carries one
 * piece from memory, so one that is cut off is simply made again. Thread-safe.
 */
public final class S3Objects {
  static final int PIECE_BYTES = 8 << 20;

  /** With the library's pauses, that bridges an outage of several seconds. */
  private static final int ATTEMPTS = 8;

  private static final Duration LONGEST_ATTEMPT = Duration.ofMinutes(10);
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final Pattern CONTENT_RANGE =
      Pattern.compile("bytes (?<first>\\d+)-\\d+/(?<length>\\d+|\\*)");

  private final Supplier<S3Settings> settings;
  private final Supplier<S3Client> client;

  /** The AWS variables among these are read only once a request is made. */
  public S3Objects(Map<String, String> variables) {
    settings = Suppliers.memoize(() -> new S3Settings(variables));
    client = Suppliers.memoize(() -> newClient(settings.get()));
  }

  /** Uploads carry an MD5 instead of the library's checksums, which not every server knows. */
  private static S3Client newClient(S3Settings settings) {
    return settings
        .client()
        .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
        .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
        .overrideConfiguration(
            all ->
                all.retryStrategy(retries -> retries.maxAttempts(ATTEMPTS))
                    .apiCallAttemptTimeout(LONGEST_ATTEMPT))
        .build();
  }

  /** The server has turned down the only attempt of a request, which so has had no effect. */
  static final class RefusedException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedException(String message) {
      super(message);
    }
  }

  /** The library throws any kind of exception at a reply that is not HTTP, and all become one. */
  <T> T ask(S3Address address, Function<S3Client, T> request) throws IOException {
    S3Client s3 = client.get();
    try {
      return request.apply(s3);
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(address.toString());
    } catch (RuntimeException e) {
      String message = address + ": " + e.getMessage() + settings.get().hint();
      boolean isRefused =
          e instanceof S3Exception reply
              && HttpStatusFamily.of(reply.statusCode()) == HttpStatusFamily.CLIENT_ERROR
              && Objects.equals(reply.numAttempts(), 1);
      throw isRefused ? new RefusedException(message) : new IOException(message);
    }
  }

  /** Fails with {@link NoSuchFileException} if there is no such object. */
  public InputStream read(S3Address object) throws IOException {
    return new Download(object);
  }

  public S3Upload write(S3Address object) {
    return new S3Upload(this, object);
  }

  /**
   * Sends all the files before any appears, so that a failure nearly always leaves none. A store
   * cannot replace several objects in one step, nor undo a replacement while it fails. So a failure
   * after the first has appeared is an {@link UnknownOutcomeException}.
   */
  public void writeAll(SortedMap<Path, S3Address> files) throws IOException {
    List<S3Upload> uploads = new ArrayList<>();
    int published = 0;
    try {
      for (Map.Entry<Path, S3Address> file : files.entrySet()) {
        uploads.add(write(file.getValue()));
        Files.copy(file.getKey(), uploads.getLast());
        uploads.getLast().sendRest();
      }
      for (; published < uploads.size(); published++) {
        uploads.get(published).publish();
      }
    } catch (IOException failure) {
      throw published == 0
          ? failure
          : new UnknownOutcomeException(
              "only the first %d of the %d files are known to be new, so they may mix two results: %s"
                  .formatted(published, uploads.size(), failure.getMessage()));
    } finally {
      // Each attempt to reach a store that is down takes seconds, so one failure ends the rest.
      boolean _ = uploads.stream().allMatch(S3Upload::abortUnlessPublished);
    }
  }

  private record Piece(byte[] bytes, boolean isLast) {}

  /** No connection stays open while the reader is busy, so none can time out. */
  private final class Download extends InputStream {
    private final S3Address object;
    private ByteArrayInputStream piece;
    private long fetched;
    private boolean isLast;

    Download(S3Address object) throws IOException {
      this.object = object;
      fetchNext();
    }

    private void fetchNext() throws IOException {
      Piece next = ask(object, this::nextPiece);
      piece = new ByteArrayInputStream(next.bytes);
      fetched += next.bytes.length;
      isLast = next.isLast;
    }

    private Piece nextPiece(S3Client s3) {
      String range = "bytes=%d-%d".formatted(fetched, fetched + PIECE_BYTES - 1);
      try {
        return s3.getObject(
            request -> request.bucket(object.bucket()).key(object.key()).range(range),
            (response, body) -> placed(whole(response, body), response.contentRange()));
      } catch (S3Exception e) {
        if (e.statusCode() != RANGE_NOT_SATISFIABLE) {
          throw e;
        }
        return new Piece(new byte[0], true);
      }
    }

    /**
     * A server may send less than it was asked for, so only the reply's own range tells where the
     * object ends. A reply without one is the whole object.
     */
    private Piece placed(byte[] bytes, String range) {
      if (range == null && fetched == 0) {
        return new Piece(bytes, true);
      }
      Matcher given = CONTENT_RANGE.matcher(String.valueOf(range));
      if (!given.matches() || !given.group("first").equals("" + fetched) || bytes.length == 0) {
        throw RetryableException.create("the server sent another range than it was asked for");
      }
      return new Piece(bytes, given.group("length").equals("" + (fetched + bytes.length)));
    }

    private static byte[] whole(GetObjectResponse response, AbortableInputStream body) {
      try {
        byte[] bytes = body.readAllBytes();
        if (response.contentLength() != null && bytes.length != response.contentLength()) {
          throw new IOException("the download was cut short");
        }
        return bytes;
      } catch (IOException e) {
        throw RetryableException.create(e.getMessage(), e);
      }
    }

    private InputStream unread() throws IOException {
      if (piece.available() == 0 && !isLast) {
        fetchNext();
      }
      return piece;
    }

    @Override
    public int read() throws IOException {
      return unread().read();
    }

    @Override
    public int read(byte[] bytes, int from, int length) throws IOException {
      return unread().read(bytes, from, length);
    }
  }
}
