package org.geoquilt.client.backup;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.stream.Stream;
import org.geoquilt.client.AtomicFile;
import org.geoquilt.client.source.S3Address;
import org.geoquilt.client.source.S3Claim;
import org.geoquilt.client.source.S3Objects;
import org.geoquilt.client.source.S3Upload;
import org.geoquilt.data.format.LocalPaths;

/** Where one backup's files are: in a directory, or under a prefix in a bucket. */
public sealed interface BackupFolder {
  /** The file whose exclusive creation keeps a second backup out. */
  String CLAIM = "begun";

  /** A file that appears, whole and durable, if it is published after its stream was closed. */
  record NewFile(OutputStream stream, Closeable publishing, Closeable ending) implements Closeable {
    void publish() throws IOException {
      publishing.close();
    }

    @Override
    public void close() throws IOException {
      try (ending) {
        stream.close();
      }
    }
  }

  /** Takes a path or an address that begins with s3://, for which it uses the AWS variables. */
  static BackupFolder at(String text, Map<String, String> variables) {
    return at(text, new S3Objects(variables));
  }

  private static BackupFolder at(String text, S3Objects s3) {
    return S3Address.of(text)
        .<BackupFolder>map(address -> new InBucket(address, s3))
        .orElseGet(() -> new Local(LocalPaths.parse(text), s3));
  }

  static BackupFolder of(Path directory) {
    return new Local(directory, new S3Objects(System.getenv()));
  }

  S3Objects s3();

  /** Returns the folder with this {@link #fullAddress}. */
  default BackupFolder other(String address) {
    return S3Address.of(address).isPresent()
        ? at(address, s3())
        : new Local(Path.of(address), s3());
  }

  /** Returns an address that means the same in any working directory, and has no symbolic link. */
  String fullAddress() throws IOException;

  /**
   * Makes the folder this backup's alone, until the result is run. Fails unless it is new or empty,
   * and for all but one of several backups that ask at once.
   */
  Runnable claim() throws IOException;

  /** Fails with {@link NoSuchFileException} if there is no such file. */
  InputStream read(String file) throws IOException;

  NewFile write(String file) throws IOException;

  default void write(String name, byte[] content) throws IOException {
    try (NewFile file = write(name)) {
      file.stream.write(content);
      file.stream.close();
      file.publish();
    }
  }

  default String addressOf(String file) {
    return this + "/" + file;
  }

  /** A directory on this machine. */
  record Local(Path directory, S3Objects s3) implements BackupFolder {
    @Override
    public String fullAddress() throws IOException {
      return directory.toRealPath().toString();
    }

    /** Another backup may have come and gone before the claim, so the folder is listed again. */
    @Override
    public Runnable claim() throws IOException {
      String refusal = this + " is not empty; give a new directory";
      Path claim = Files.createDirectories(directory).resolve(CLAIM);
      checkArgument(isEmptyBesides(claim), refusal);
      try {
        Files.createFile(claim);
      } catch (FileAlreadyExistsException _) {
        throw new IllegalArgumentException(refusal);
      }
      // A claim that stays does no harm to a finished backup.
      Runnable release = claim.toFile()::delete;
      try {
        checkArgument(isEmptyBesides(claim), refusal);
        Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
        AtomicFile.syncName(directory);
      } catch (IOException | IllegalArgumentException failure) {
        release.run();
        throw failure;
      }
      return release;
    }

    private boolean isEmptyBesides(Path own) throws IOException {
      try (Stream<Path> files = Files.list(directory)) {
        return files.allMatch(own::equals);
      }
    }

    @Override
    public InputStream read(String file) throws IOException {
      if (!Files.isRegularFile(directory.resolve(file))) {
        throw new NoSuchFileException(addressOf(file));
      }
      return Files.newInputStream(directory.resolve(file));
    }

    @Override
    public NewFile write(String file) throws IOException {
      AtomicFile hidden = new AtomicFile(directory.resolve(file));
      return new NewFile(Files.newOutputStream(hidden.path()), hidden::publish, hidden::close);
    }

    @Override
    public String toString() {
      return directory.toString();
    }
  }

  /** A prefix in a bucket. */
  record InBucket(S3Address address, S3Objects s3) implements BackupFolder {
    @Override
    public String fullAddress() {
      return address.toString();
    }

    /** The claim stays, since a backup need not have the right to delete. */
    @Override
    public Runnable claim() throws IOException {
      checkArgument(
          new S3Claim(s3, address, CLAIM).tryAcquire(), "%s is not empty; give a new prefix", this);
      return () -> {};
    }

    @Override
    public InputStream read(String file) throws IOException {
      return s3.read(address.child(file));
    }

    @Override
    public NewFile write(String file) {
      S3Upload upload = s3.write(address.child(file));
      return new NewFile(upload, upload::publish, upload::abortUnlessPublished);
    }

    @Override
    public String toString() {
      return address.toString();
    }
  }
}
