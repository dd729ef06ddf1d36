package org.geoquilt.client.source;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Mutual exclusion on an empty prefix: of all who claim it, at most one ever succeeds.
 *
 * <p>The claim is a conditional write of a random token to one marker. The token is read back,
 * since a write whose reply was lost is refused when it is sent again. Some stores ignore the
 * condition, which a second write reveals. There each claimant adds an object of its own and then
 * lists the prefix, so that the later of any two sees the earlier.
 */
public final class S3Claim {
  private static final Set<Integer> TAKEN = Set.of(409, 412);
  private static final int NOT_IMPLEMENTED = 501;

  private final S3Objects objects;
  private final S3Address folder;
  private final S3Address marker;
  private final String token = UUID.randomUUID().toString();

  /** The marker has this name in the folder, and stays for good. */
  public S3Claim(S3Objects objects, S3Address folder, String marker) {
    this.objects = objects;
    this.folder = folder;
    this.marker = folder.child(marker);
  }

  /** Returns false if the prefix has any object, or if another claims it at the same time. */
  public boolean tryAcquire() throws IOException {
    if (hasObjectsBesides(Set.of())) {
      return false;
    }
    boolean _ = writeUnlessPresent(marker);
    if (!holdsToken(marker)) {
      return false;
    } else if (!writeUnlessPresent(marker)) {
      return true;
    }
    S3Address own = marker.sibling(marker.name() + "-" + token);
    return writeUnlessPresent(own) && !hasObjectsBesides(Set.of(marker.key(), own.key()));
  }

  /** Some programs mark a folder with an empty object of its name, which does not count. */
  private boolean hasObjectsBesides(Set<String> keys) throws IOException {
    return objects.ask(
        folder,
        s3 ->
            S3Listing.of(s3, folder.bucket(), folder.prefix(), null)
                .anyMatch(
                    each -> !each.key().equals(folder.prefix()) && !keys.contains(each.key())));
  }

  /** Returns false if the store refuses because the object exists. */
  private boolean writeUnlessPresent(S3Address object) throws IOException {
    return objects.ask(
        object,
        s3 -> {
          RequestBody body = RequestBody.fromString(token, US_ASCII);
          var request = S3Upload.putting(object, token.getBytes(US_ASCII));
          try {
            s3.putObject(request.toBuilder().ifNoneMatch("*").build(), body);
          } catch (S3Exception e) {
            if (TAKEN.contains(e.statusCode())) {
              return false;
            } else if (e.statusCode() != NOT_IMPLEMENTED) {
              throw e;
            }
            s3.putObject(request, body);
          }
          return true;
        });
  }

  private boolean holdsToken(S3Address object) throws IOException {
    try (InputStream in = objects.read(object)) {
      return Arrays.equals(in.readNBytes(token.length() + 1), token.getBytes(US_ASCII));
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
