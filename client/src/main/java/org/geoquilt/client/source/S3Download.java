package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Copies an S3 object, or all under a prefix, to this machine. A load reads a file up to three
 * times, so one download is the cheaper way, and all readings see one version of the object.
 *
 * <p>The endpoint, region and keys come from the given AWS variables, and the profile that they
 * name. No instance metadata service is asked.
 */
final class S3Download implements Closeable {
  static final String SCHEME = "s3://";
  private static final int CONCURRENT_DOWNLOADS = 8;

  private final S3Client client;
  private final S3Settings settings;
  private final TemporaryCopies copies;

  S3Download(Map<String, String> variables, TemporaryCopies copies) {
    this.copies = copies;
    settings = new S3Settings(variables);
    client = settings.client().build();
  }

  /** Returns the object that the address names, or else the visible objects under it. */
  List<SourceFile> fetch(String address, Consumer<String> notes) throws IOException {
    List<String> parts = Splitter.on('/').limit(2).splitToList(address.substring(SCHEME.length()));
    String bucket = parts.getFirst();
    String key = parts.size() == 1 ? "" : parts.getLast();
    String folder = key.isEmpty() || key.endsWith("/") ? key : key + "/";
    try {
      Optional<S3Object> named;
      try {
        // Some programs mark a folder with an empty object of its name.
        named =
            key.equals(folder)
                ? Optional.empty()
                : head(bucket, key).filter(object -> object.size() > 0);
      } catch (S3Exception failure) {
        // To a user who may list only the folder, S3 does not admit that no object has its name.
        if (failure.statusCode() != HttpStatusCode.FORBIDDEN || !hasObjects(bucket, folder)) {
          throw failure;
        }
        named = Optional.empty();
      }
      if (named.isPresent()) {
        return download(bucket, withCompanions(bucket, named.get())).subList(0, 1);
      }
      Map<String, S3Object> objects =
          Maps.uniqueIndex(
              list(bucket, folder, null), object -> object.key().substring(folder.length()));
      return download(
          bucket,
          DataFiles.visible(address, objects.keySet(), notes).stream().map(objects::get).toList());
    } catch (SdkException e) {
      throw new IllegalArgumentException(address + ": " + e.getMessage() + settings.hint(), e);
    }
  }

  private boolean hasObjects(String bucket, String folder) {
    return S3Listing.of(client, bucket, folder, null).findAny().isPresent();
  }

  private Optional<S3Object> head(String bucket, String key) {
    try {
      var head = client.headObject(request -> request.bucket(bucket).key(key));
      return Optional.of(
          S3Object.builder().key(key).eTag(head.eTag()).size(head.contentLength()).build());
    } catch (NoSuchKeyException _) {
      return Optional.empty();
    }
  }

  /** Returns the object, its companions, and any Shapefile to which those may belong instead. */
  private List<S3Object> withCompanions(String bucket, S3Object object) {
    String key = object.key();
    List<S3Object> beside =
        DataFiles.mayHaveCompanions(key) ? objectsBeside(bucket, key) : List.of();
    List<S3Object> found = new ArrayList<>(List.of(object));
    beside.stream().filter(other -> DataFiles.isReadWith(other.key(), key)).forEach(found::add);
    String shapefile = DataFiles.companionStem(key) + ".shp";
    if (found.size() > 1 && !key.equalsIgnoreCase(shapefile)) {
      beside.stream().filter(other -> other.key().equalsIgnoreCase(shapefile)).forEach(found::add);
    }
    return found;
  }

  /** Many public buckets forbid listings. Text can do without, since it has only a .prj to find. */
  private List<S3Object> objectsBeside(String bucket, String key) {
    String folder = key.substring(0, key.lastIndexOf('/') + 1);
    return DataFiles.extension(key).matches("shp|gpkg")
        ? list(bucket, folder, "/")
        : ifAllowed(() -> list(bucket, folder, "/"))
            .or(
                () ->
                    ifAllowed(
                        () ->
                            head(bucket, DataFiles.companionStem(key) + ".prj").stream().toList()))
            .orElse(List.of());
  }

  private static Optional<List<S3Object>> ifAllowed(Supplier<List<S3Object>> request) {
    try {
      return Optional.of(request.get());
    } catch (S3Exception e) {
      if (e.statusCode() != HttpStatusCode.FORBIDDEN) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private List<S3Object> list(String bucket, String prefix, String delimiter) {
    return S3Listing.of(client, bucket, prefix, delimiter)
        .filter(object -> !object.key().endsWith("/"))
        .toList();
  }

  private List<SourceFile> download(String bucket, List<S3Object> objects) throws IOException {
    Path folder = copies.newFolder();
    long bytes = objects.stream().mapToLong(S3Object::size).sum();
    checkArgument(
        bytes < Files.getFileStore(folder).getUsableSpace(),
        "%s MiB from S3 do not fit in %s; set TMPDIR to a larger disk, or load fewer objects",
        bytes >> 20,
        folder);
    Map<String, S3Object> byName =
        Maps.uniqueIndex(objects, object -> SCHEME + bucket + "/" + object.key());
    Siblings siblings =
        Siblings.among(
            byName.keySet(), name -> new DiskSource(name, copyOf(name, folder), Siblings.NONE));
    return byName.keySet().stream()
        .<SourceFile>gather(
            Gatherers.mapConcurrent(
                CONCURRENT_DOWNLOADS,
                name -> {
                  Path copy = copyOf(name, folder);
                  S3Object object = byName.get(name);
                  client.getObject(
                      request -> request.bucket(bucket).key(object.key()).ifMatch(object.eTag()),
                      copy);
                  checkArgument(
                      copy.toFile().length() == object.size(),
                      "%s: the download was cut short",
                      name);
                  return new DiskSource(name, copy, siblings);
                }))
        .toList();
  }

  /** A key is no safe path, so the copy is named by a hash. */
  private static Path copyOf(String name, Path folder) {
    return folder.resolve(Hashing.sha256().hashString(name, UTF_8).toString());
  }

  @Override
  public void close() {
    client.close();
  }
}
