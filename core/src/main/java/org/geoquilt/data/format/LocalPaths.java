package org.geoquilt.data.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * Turns what a user typed into a path on this machine. {@link Path#of} alone would take {@code
 * s3://agency/nightly} for a folder {@code s3:} in the working directory, and a backup would then
 * succeed on the very disk that it is meant to outlive.
 */
public final class LocalPaths {
  /** A local name may have a colon, as in {@code nightly-02:30}, so not every colon counts. */
  private static final Pattern ADDRESS =
      Pattern.compile(
          """
          (?ix) ://                                        # a URL, also behind a folder's name
          | ^[^/]+:/                                       # one that has lost a slash, or host:/folder
          | ^(s3[an]?|gcs|gs|azure|b2|sftp|file):          # the short form of rclone and restic
          | ^/vsi(s3|gs|az|adls|oss|swift|curl)(_\\w+)?/   # the form of GDAL
          """);

  private LocalPaths() {}

  /** Returns the path, or throws IllegalArgumentException if the text is an address. */
  public static Path parse(String text) {
    checkArgument(
        !ADDRESS.matcher(text).find(),
        "%s is an address, but a path on this machine is needed. Only `load`, `backup`, `restore` and"
            + " `query -o` take addresses, which begin with s3://. If a local name looks like an"
            + " address, write it as in ./s3:/folder",
        text);
    return Path.of(text);
  }
}
