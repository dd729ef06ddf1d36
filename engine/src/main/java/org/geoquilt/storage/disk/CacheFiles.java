package org.geoquilt.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.BufferedInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of files whose content can be computed again. No failure of the disk is an error
 * here. A file is synced all the same, since after a loss of power every worker would otherwise
 * compute everything at once. A reader gets only records that the same build wrote under the same
 * name, so these files have no format to keep compatible. One thread at a time may write a name.
 *
 * <pre>
 * File   := Record* End
 * Record := Length:i32 byte* Checksum:i64    of the build, the name, the position and the bytes
 * End    := a record of length 0
 * </pre>
 */
public final class CacheFiles {
  /** A disk with less room than this keeps it for rows. */
  private static final long LEAST_FREE_BYTES = 256 << 20;

  private static final int MOST_RECORD_BYTES = 8 << 20;
  private static final int PIECE_BYTES = 1 << 18;
  private static final int FRAME_BYTES = Integer.BYTES + Long.BYTES;
  private static final Logger LOG = LoggerFactory.getLogger(CacheFiles.class);

  private final Volume volume;
  private final String build;

  /** The build is any text that changes whenever the meaning of a record may have. */
  public CacheFiles(Volume volume, String build) {
    this.volume = volume;
    this.build = build;
  }

  /** Returns the names of all the files, including those that a crash left unfinished. */
  public List<String> names() {
    try (Stream<Path> files = Files.list(volume.path())) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    } catch (IOException | UncheckedIOException _) {
      return List.of();
    }
  }

  public long bytes() {
    return names().stream().mapToLong(this::bytesOf).sum();
  }

  /** Returns 0 if there is no such file. */
  public long bytesOf(String name) {
    return pathOf(name).toFile().length();
  }

  /** Whether the directory is on a disk that is nearly full. Nothing is written then. */
  public boolean isShortOfRoom() {
    return Files.exists(volume.path())
        && volume.path().toFile().getUsableSpace() < volume.disk().sparedBytes + LEAST_FREE_BYTES;
  }

  /** Replaces a file, and says whether that succeeded. No record may be empty. */
  public boolean write(String name, Iterator<byte[]> records) {
    Path partial = pathOf(name + Volume.PARTIAL);
    try {
      // Not its parents, or this would bring back the directory of a node that has been deleted.
      if (!Files.exists(volume.path())) {
        Files.createDirectory(volume.path());
        volume.disk().syncDirectory(volume.path().toAbsolutePath().getParent());
      }
      if (isShortOfRoom()) {
        return false;
      }
      try (DiskFile file = volume.disk().open(partial, CREATE, TRUNCATE_EXISTING, WRITE)) {
        long position = 0;
        while (records.hasNext()) {
          position = append(file, name, position, records.next());
        }
        append(file, name, position, new byte[0]);
        file.sync();
      }
      Files.move(partial, pathOf(name), StandardCopyOption.ATOMIC_MOVE);
      volume.disk().syncDirectory(volume.path());
      return true;
    } catch (IOException e) {
      LOG.debug("could not write {}: {}", partial, e.toString());
      return false;
    } finally {
      volume.disk().delete(partial);
    }
  }

  /** The same for some bytes that are of use only as a whole. */
  public boolean writeBytes(String name, byte[] bytes) {
    return write(
        name,
        IntStream.iterate(0, from -> from < bytes.length, from -> from + PIECE_BYTES)
            .mapToObj(
                from -> Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + PIECE_BYTES)))
            .iterator());
  }

  /** Returns what {@link #writeBytes} was given, if the file is whole and sound. */
  public Optional<byte[]> readBytes(String name) {
    List<byte[]> pieces = new ArrayList<>();
    return read(name, pieces::add)
        ? Optional.of(Bytes.concat(pieces.toArray(byte[][]::new)))
        : Optional.empty();
  }

  private long append(DiskFile file, String name, long position, byte[] bytes) throws IOException {
    if (bytes.length > MOST_RECORD_BYTES) {
      throw new IOException("a record has " + bytes.length + " bytes");
    }
    ByteBuffer frame = ByteBuffer.allocate(FRAME_BYTES + bytes.length);
    frame.putInt(bytes.length).put(bytes).putLong(checksum(name, position, bytes));
    file.write(position, frame.flip());
    return position + frame.capacity();
  }

  /**
   * Reads a file up to its first bad record, and says whether it was whole. One that is damaged or
   * stale is deleted.
   */
  public boolean read(String name, Consumer<byte[]> reader) {
    try (DiskFile file = volume.disk().open(pathOf(name), READ)) {
      DataInput input = buffered(file, Files.size(pathOf(name)));
      long position = 0;
      byte[] bytes = recordAt(input, name, position);
      while (bytes.length > 0) {
        reader.accept(bytes);
        position += FRAME_BYTES + bytes.length;
        bytes = recordAt(input, name, position);
      }
      return true;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      String why = e instanceof EOFException ? "it is cut short" : e.getMessage();
      LOG.info("doing without {}: {}", pathOf(name), why);
      delete(name);
      return false;
    }
  }

  /** Most records have a few kilobytes, and a call to the disk for each would cost most. */
  private static DataInput buffered(DiskFile file, long size) {
    InputStream pieces =
        new InputStream() {
          private long position;

          @Override
          public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
          }

          @Override
          public int read(byte[] into, int from, int most) throws IOException {
            int count = (int) Math.min(most, size - position);
            file.read(position, ByteBuffer.wrap(into, from, count).slice());
            position += count;
            return count == 0 && most > 0 ? -1 : count;
          }
        };
    return new DataInputStream(new BufferedInputStream(pieces, PIECE_BYTES));
  }

  private byte[] recordAt(DataInput input, String name, long position) throws IOException {
    int length = input.readInt();
    if (length >= 0 && length <= MOST_RECORD_BYTES) {
      byte[] bytes = new byte[length];
      input.readFully(bytes);
      if (input.readLong() == checksum(name, position, bytes)) {
        return bytes;
      }
    }
    throw new IOException("it is damaged, or another build wrote it");
  }

  private long checksum(String name, long position, byte[] bytes) {
    // A worker reads these files before any of its code is compiled, and this much is native.
    CRC32C content = new CRC32C();
    content.update(bytes);
    return Hashing.murmur3_128()
        .newHasher()
        .putString(build + "/" + name, UTF_8)
        .putLong(position)
        .putInt(bytes.length)
        .putLong(content.getValue())
        .hash()
        .asLong();
  }

  public void delete(String name) {
    volume.disk().delete(pathOf(name));
  }

  private Path pathOf(String name) {
    return volume.path().resolve(name);
  }
}
