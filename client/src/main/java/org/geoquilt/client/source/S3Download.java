package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Copies an S3 object, or all under a prefix, to this machine. A load reads a file up to three
 * times, so one download is the cheaper way, and all readings see one version of the object.
 *
 * <p>The endpoint, region and keys come from the given AWS variables alone. No instance metadata
 * service is asked.
 */
final class S3Download implements Closeable {
  static final String SCHEME = "s3://";
  private static final int CONCURRENT_DOWNLOADS = 8;

  private final S3Client client;
  private final boolean anonymous;
  private final TemporaryCopies copies;

  S3Download(Map<String, String> variables, TemporaryCopies copies) {
    this.copies = copies;
    AwsCredentialsProvider credentials = credentials(variables);
    anonymous = credentials instanceof AnonymousCredentialsProvider;
    String region = variables.getOrDefault("AWS_DEFAULT_REGION", "us-east-1");
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(credentials)
            .region(Region.of(variables.getOrDefault("AWS_REGION", region)));
    String endpoint =
        variables.getOrDefault("AWS_ENDPOINT_URL_S3", variables.get("AWS_ENDPOINT_URL"));
    checkArgument(
        endpoint == null || endpoint.matches("https?://.+"),
        "AWS_ENDPOINT_URL must start with http:// or https://");
    client =
        endpoint == null
            ? builder.crossRegionAccessEnabled(true).build()
            : builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true).build();
  }

  private static AwsCredentialsProvider credentials(Map<String, String> variables) {
    String key = variables.get("AWS_ACCESS_KEY_ID");
    String secret = variables.get("AWS_SECRET_ACCESS_KEY");
    String token = variables.get("AWS_SESSION_TOKEN");
    checkArgument(
        (key == null) == (secret == null), "set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
    if (key != null) {
      return StaticCredentialsProvider.create(
          token == null
              ? AwsBasicCredentials.create(key, secret)
              : AwsSessionCredentials.create(key, secret, token));
    }
    return variables.containsKey("AWS_PROFILE")
        ? ProfileCredentialsProvider.create(variables.get("AWS_PROFILE"))
        : AnonymousCredentialsProvider.create();
  }

  /** Returns the object that the address names, or else the visible objects under it. */
  List<SourceFile> fetch(String address) throws IOException {
    List<String> parts = Splitter.on('/').limit(2).splitToList(address.substring(SCHEME.length()));
    String bucket = parts.getFirst();
    String key = parts.size() == 1 ? "" : parts.getLast();
    String folder = key.isEmpty() || key.endsWith("/") ? key : key + "/";
    try {
      List<S3Object> objects = key.equals(folder) ? List.of() : objectWithCompanions(bucket, key);
      if (!objects.isEmpty()) {
        return download(bucket, objects).subList(0, 1);
      }
      return download(
          bucket,
          list(bucket, folder)
              .filter(
                  object -> !DataFiles.isHidden(address, object.key().substring(folder.length())))
              .toList());
    } catch (SdkException e) {
      String hint =
          anonymous ? "; it was asked without keys: set AWS_ACCESS_KEY_ID or AWS_PROFILE" : "";
      throw new IllegalArgumentException(address + ": " + e.getMessage() + hint, e);
    }
  }

  /** A file that stands alone is found without a listing, which many public buckets forbid. */
  private List<S3Object> objectWithCompanions(String bucket, String key) {
    List<S3Object> objects = new ArrayList<>();
    try {
      var head = client.headObject(request -> request.bucket(bucket).key(key));
      objects.add(S3Object.builder().key(key).eTag(head.eTag()).size(head.contentLength()).build());
    } catch (NoSuchKeyException _) {
      return objects;
    }
    if (key.matches("(?is).*\\.(shp|gpkg)")) {
      list(bucket, DataFiles.stem(key) + ".")
          .filter(object -> DataFiles.isReadWith(object.key(), key))
          .forEach(objects::add);
    }
    return objects;
  }

  private Stream<S3Object> list(String bucket, String prefix) {
    return client
        .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix))
        .contents()
        .stream()
        .filter(object -> !object.key().endsWith("/"));
  }

  private List<SourceFile> download(String bucket, List<S3Object> objects) throws IOException {
    Path folder = copies.newFolder();
    long bytes = objects.stream().mapToLong(S3Object::size).sum();
    checkArgument(
        bytes < Files.getFileStore(folder).getUsableSpace(),
        "%s MiB from S3 do not fit in %s; set TMPDIR to a larger disk, or load fewer objects",
        bytes >> 20,
        folder);
    return objects.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_DOWNLOADS, object -> download(bucket, object, folder)))
        .toList();
  }

  /** A key is no safe path, so the copy is named by its stem's hash, which sidecars share. */
  private SourceFile download(String bucket, S3Object object, Path folder) {
    String stem = DataFiles.stem(object.key());
    Path copy =
        folder.resolve(
            Hashing.sha256().hashString(stem, UTF_8) + object.key().substring(stem.length()));
    client.getObject(
        request -> request.bucket(bucket).key(object.key()).ifMatch(object.eTag()), copy);
    String name = SCHEME + bucket + "/" + object.key();
    checkArgument(copy.toFile().length() == object.size(), "%s: the download was cut short", name);
    return new DiskSource(name, copy);
  }

  @Override
  public void close() {
    client.close();
  }
}
