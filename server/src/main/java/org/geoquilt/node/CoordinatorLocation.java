package org.geoquilt.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Where a coordinator last ran, as a file in its directory records it.
 *
 * <pre>
 * File := Crc "\n" Address "\n" Directory "\n"      the CRC32C covers the other two, in UTF-8
 * </pre>
 *
 * @param address the one that it advertised
 */
public record CoordinatorLocation(String address, Path directory) {
  static final String FILE = "location";

  /** Returns nothing if the file is damaged, or no release that writes one has run here. */
  public static Optional<CoordinatorLocation> recordedIn(Path directory) {
    try {
      String text = Files.readString(directory.resolve(FILE));
      String[] fields = text.split("\n", 3);
      return fields.length == 3 && fields[0].equals(checksum(fields[1] + "\n" + fields[2]))
          ? Optional.of(
              new CoordinatorLocation(
                  fields[1], Path.of(fields[2].substring(0, fields[2].length() - 1))))
          : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  byte[] encode() {
    String text = address + "\n" + directory + "\n";
    return (checksum(text) + "\n" + text).getBytes(UTF_8);
  }

  /** Two paths count as the same if they lead to one directory, as through a symbolic link. */
  public boolean isSameAs(CoordinatorLocation other) {
    try {
      return address.equals(other.address) && Files.isSameFile(directory, other.directory);
    } catch (IOException _) {
      return false;
    }
  }

  private static String checksum(String text) {
    return Hashing.crc32c().hashString(text, UTF_8).toString();
  }

  @Override
  public String toString() {
    return directory + " at " + address;
  }
}
