package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Lists objects. A page may be short or empty, so only one that says so ends a listing. */
final class S3Listing {
  private S3Listing() {}

  /**
   * Asks for each page when the stream reaches it. With a delimiter, which may be null, the objects
   * of deeper folders are not listed.
   */
  static Stream<S3Object> of(S3Client client, String bucket, String prefix, String delimiter) {
    String address = S3Download.SCHEME + bucket + "/" + prefix;
    Set<String> tokens = new HashSet<>();
    return client
        .listObjectsV2Paginator(
            request -> request.bucket(bucket).prefix(prefix).delimiter(delimiter))
        .stream()
        .flatMap(
            page -> {
              // The paginator takes any reply without a token for the last page, even an empty one.
              String token = page.nextContinuationToken();
              checkArgument(
                  page.isTruncated() != null,
                  "%s: the server's reply is no listing; try again, or check AWS_ENDPOINT_URL",
                  address);
              checkArgument(
                  Strings.isNullOrEmpty(token) ? !page.isTruncated() : tokens.add(token),
                  "%s: the server cut its listing short, and cannot continue it; use a folder on this machine instead",
                  address);
              return page.contents().stream();
            });
  }
}
