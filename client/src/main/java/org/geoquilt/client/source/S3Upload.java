package org.geoquilt.client.source;

import com.google.common.hash.Hashing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.geoquilt.client.UnknownOutcomeException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * A multipart upload: an object that appears whole at {@link #publish}, or not at all. Closing the
 * stream does nothing. For one thread.
 */
public final class S3Upload extends OutputStream {
  /** S3 takes 10,000 parts. Doubling their size after so many makes room for 1.21 TiB. */
  private static final int PARTS_OF_ONE_SIZE = 1500;

  /** The key of the metadata by which an upload knows its own object. */
  private static final String MARK = "geoquilt-upload";

  private final Map<String, String> metadata = Map.of(MARK, UUID.randomUUID().toString());
  private final S3Objects objects;
  private final S3Address address;
  private final List<CompletedPart> parts = new ArrayList<>();
  private ByteArrayOutputStream unsent = new ByteArrayOutputStream();

  /** It is null before the first part, and after the last. */
  private String id;

  S3Upload(S3Objects objects, S3Address address) {
    this.objects = objects;
    this.address = address;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    for (int at = from, end = from + length; at < end; ) {
      int size = S3Objects.PIECE_BYTES << (parts.size() / PARTS_OF_ONE_SIZE);
      int count = Math.min(end - at, size - unsent.size());
      unsent.write(bytes, at, count);
      at += count;
      if (unsent.size() == size) {
        sendRest();
      }
    }
  }

  /** Sends what has been written as a part. Only the last part may be short. */
  void sendRest() throws IOException {
    if (id == null) {
      id =
          objects
              .ask(
                  address,
                  s3 ->
                      s3.createMultipartUpload(
                          request ->
                              request
                                  .bucket(address.bucket())
                                  .key(address.key())
                                  .metadata(metadata)))
              .uploadId();
      requireConfirmed(id);
    } else if (unsent.size() == 0) {
      return;
    }
    byte[] bytes = unsent.toByteArray();
    unsent = new ByteArrayOutputStream();
    int number = parts.size() + 1;
    String tag =
        objects
            .ask(
                address,
                s3 ->
                    s3.uploadPart(
                        request ->
                            request
                                .bucket(address.bucket())
                                .key(address.key())
                                .uploadId(id)
                                .partNumber(number)
                                .contentMD5(md5(bytes)),
                        RequestBody.fromBytes(bytes)))
            .eTag();
    requireConfirmed(tag);
    parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
  }

  @SuppressWarnings("deprecation") // S3 asks for this one, against damage on the way.
  private static String md5(byte[] bytes) {
    return Base64.getEncoder().encodeToString(Hashing.md5().hashBytes(bytes).asBytes());
  }

  /** A proxy's page of welcome has the status 200 too. */
  private void requireConfirmed(String token) throws IOException {
    if (token == null) {
      throw new IOException(address + ": the server's reply is not S3's; check AWS_ENDPOINT_URL");
    }
  }

  /**
   * Makes the object appear. It is as it was after any exception but an {@link
   * UnknownOutcomeException}.
   */
  public void publish() throws IOException {
    if (id != null) {
      sendRest();
    }
    try {
      requireConfirmed(id == null ? putWhole(unsent.toByteArray()) : complete());
    } catch (S3Objects.RefusedException refusal) {
      throw refusal;
    } catch (IOException failure) {
      requirePublishedDespite(failure);
    }
    id = null;
  }

  /**
   * A request whose reply was lost may have taken effect, or may yet. Only an upload that has been
   * aborted cannot appear later, so that is tried before the object is looked at.
   */
  private void requirePublishedDespite(IOException failure) throws IOException {
    boolean isWithdrawn = id != null && abortUnlessPublished();
    id = null;
    try {
      var stored =
          objects.ask(
              address,
              s3 -> s3.headObject(request -> request.bucket(address.bucket()).key(address.key())));
      if (stored.metadata().containsValue(metadata.get(MARK))) {
        return;
      }
    } catch (NoSuchFileException _) {
      // That is an answer too.
    } catch (IOException _) {
      isWithdrawn = false;
    }
    throw isWithdrawn
        ? failure
        : new UnknownOutcomeException(
            "it is not known whether %s was written (%s)".formatted(address, failure.getMessage()));
  }

  static PutObjectRequest putting(S3Address object, byte[] bytes) {
    return PutObjectRequest.builder()
        .bucket(object.bucket())
        .key(object.key())
        .contentMD5(md5(bytes))
        .build();
  }

  private String putWhole(byte[] bytes) throws IOException {
    PutObjectRequest request = putting(address, bytes).toBuilder().metadata(metadata).build();
    return objects.ask(address, s3 -> s3.putObject(request, RequestBody.fromBytes(bytes))).eTag();
  }

  private String complete() throws IOException {
    return objects
        .ask(
            address,
            s3 ->
                s3.completeMultipartUpload(
                    request ->
                        request
                            .bucket(address.bucket())
                            .key(address.key())
                            .uploadId(id)
                            .multipartUpload(upload -> upload.parts(parts))))
        .eTag();
  }

  /** Frees the parts. If it returns false, they may stay until the bucket expires them. */
  public boolean abortUnlessPublished() {
    if (id == null) {
      return true;
    }
    try {
      objects.ask(
          address,
          s3 ->
              s3.abortMultipartUpload(
                  request -> request.bucket(address.bucket()).key(address.key()).uploadId(id)));
      return true;
    } catch (IOException _) {
      // The failure that led here is the one to report.
      return false;
    }
  }
}
