package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * A zip archive. Its members are unpacked as they are read, so a download of many gigabytes needs
 * no room on disk. Only a format that needs random access is copied out.
 */
final class ZipArchive implements Closeable {
  /** The format's encoding for names that are not marked as UTF-8. */
  private static final Charset NAMES = Charset.forName("IBM437");

  private final String name;
  private final ZipFile zip;
  private final TemporaryCopies copies;
  private final Map<String, ZipEntry> entries = new TreeMap<>();

  ZipArchive(SourceFile file, TemporaryCopies copies) throws IOException {
    name = file.name();
    this.copies = copies;
    try {
      zip = new ZipFile(file.localPath().toFile(), NAMES);
    } catch (ZipException e) {
      throw new IllegalArgumentException(
          name + ": the archive is cut short, damaged or encrypted: " + e.getMessage(), e);
    }
    zip.stream().forEach(entry -> entries.put(entry.getName(), entry));
  }

  static boolean isArchive(SourceFile file) throws IOException {
    String start = new String(file.bytes().slice(0, 4).read(), ISO_8859_1);
    return start.equals("PK\3\4") || start.equals("PK\5\6");
  }

  /** Returns the members, or of a Darwin Core archive only its core table. */
  List<SourceFile> members(Consumer<String> notes) throws IOException {
    checkArgument(entries.size() == zip.size(), "%s has two members of one name", name);
    checkArgument(
        !entries.containsKey("[Content_Types].xml") && !entries.containsKey("mimetype"),
        "%s is a spreadsheet or another office document; save it as CSV",
        name);
    List<String> descriptors =
        entries.keySet().stream().filter(entry -> entry.matches("([^/]+/)?meta\\.xml")).toList();
    if (descriptors.size() == 1) {
      Optional<DarwinCoreTable> core =
          DarwinCoreTable.coreOf(new Member(entries.get(descriptors.getFirst()), Optional.empty()));
      if (core.isPresent()) {
        String location = descriptors.getFirst().replaceFirst("[^/]+$", "") + core.get().location();
        checkArgument(entries.containsKey(location), "%s lacks its table %s", name, location);
        notes.accept(
            name + " is a Darwin Core archive; only its core table " + location + " is loaded");
        return List.of(new Member(entries.get(location), core));
      }
    }
    return entries.values().stream()
        .filter(entry -> !entry.isDirectory())
        .<SourceFile>map(entry -> new Member(entry, Optional.empty()))
        .toList();
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }

  private final class Member extends ByteSource implements SourceFile {
    private final ZipEntry entry;
    private final Optional<DarwinCoreTable> description;
    private Path copy;

    Member(ZipEntry entry, Optional<DarwinCoreTable> description) {
      this.entry = entry;
      this.description = description;
    }

    @Override
    public String name() {
      return name + "/" + entry.getName();
    }

    @Override
    public ByteSource bytes() {
      return this;
    }

    @Override
    public Optional<DarwinCoreTable> description() {
      return description;
    }

    /** The checksum is compared here, at the member's end, because ZipFile never does. */
    @Override
    public InputStream openStream() throws IOException {
      return new CheckedInputStream(zip.getInputStream(entry), new CRC32()) {
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
          int count = super.read(into, offset, length);
          if (count < 0 && getChecksum().getValue() != entry.getCrc()) {
            throw new ZipException("it is damaged: its checksum is wrong");
          }
          return count;
        }
      };
    }

    @Override
    public synchronized Path localPath() throws IOException {
      if (copy == null) {
        Path path = copies.newFolder().resolve("member");
        copyTo(MoreFiles.asByteSink(path));
        // SQLite keeps a GeoPackage's latest changes in a log beside it.
        ZipEntry log = entries.get(entry.getName() + "-wal");
        if (log != null) {
          new Member(log, description).copyTo(MoreFiles.asByteSink(Path.of(path + "-wal")));
        }
        copy = path;
      }
      return copy;
    }

    @Override
    public Optional<SourceFile> sidecar(String extension) {
      return Stream.of(extension, extension.toUpperCase(Locale.ROOT))
          .map(spelling -> entries.get(DataFiles.stem(entry.getName()) + "." + spelling))
          .filter(Objects::nonNull)
          .findFirst()
          .map(found -> new Member(found, Optional.empty()));
    }
  }
}
