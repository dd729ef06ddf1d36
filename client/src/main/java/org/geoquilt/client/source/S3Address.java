package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.Optional;

/** An object or a folder in a bucket. The key has no slash at its end, and may be empty. */
public record S3Address(String bucket, String key) {
  /** Returns nothing unless the text begins with s3://. */
  public static Optional<S3Address> of(String text) {
    if (!text.startsWith(S3Download.SCHEME)) {
      return Optional.empty();
    }
    List<String> parts =
        Splitter.on('/').limit(2).splitToList(text.substring(S3Download.SCHEME.length()));
    checkArgument(!parts.getFirst().isEmpty(), "%s names no bucket", text);
    String key = parts.size() == 1 ? "" : CharMatcher.is('/').trimTrailingFrom(parts.getLast());
    return Optional.of(new S3Address(parts.getFirst(), key));
  }

  public S3Address child(String name) {
    return new S3Address(bucket, prefix() + name);
  }

  /** Returns the last part of the key. */
  public String name() {
    return key.substring(key.lastIndexOf('/') + 1);
  }

  public S3Address sibling(String name) {
    return new S3Address(bucket, key.substring(0, key.lastIndexOf('/') + 1) + name);
  }

  String prefix() {
    return key.isEmpty() ? "" : key + "/";
  }

  @Override
  public String toString() {
    return S3Download.SCHEME + bucket + "/" + key;
  }
}
