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
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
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

  /** The members by their paths, with slashes where Windows PowerShell 5 writes backslashes. */
  private final Map<String, ZipEntry> entries = new TreeMap<>();

  private final Siblings siblings;

  ZipArchive(SourceFile file, TemporaryCopies copies) throws IOException {
    name = file.name();
    this.copies = copies;
    try {
      zip = new ZipFile(file.localPath().toFile(), NAMES);
    } catch (ZipException e) {
      throw new IllegalArgumentException(
          name + ": the archive is cut short, damaged or encrypted: " + e.getMessage(), e);
    }
    zip.stream().forEach(entry -> entries.put(entry.getName().replace('\\', '/'), entry));
    siblings =
        Siblings.among(
            entries.keySet().stream().map(path -> name + "/" + path).toList(),
            full -> new Member(full.substring(name.length() + 1)));
  }

  static boolean isArchive(SourceFile file) throws IOException {
    String start = new String(file.bytes().slice(0, 4).read(), ISO_8859_1);
    return start.equals("PK\3\4") || start.equals("PK\5\6");
  }

  /** Returns the members that are not hidden. */
  List<SourceFile> members(Consumer<String> notes) {
    checkArgument(entries.size() == zip.size(), "%s has two members of one name", name);
    checkArgument(
        !entries.containsKey("[Content_Types].xml") && !entries.containsKey("mimetype"),
        "%s is a spreadsheet or another office document; save it as CSV",
        name);
    List<String> files = entries.keySet().stream().filter(path -> !path.endsWith("/")).toList();
    return DataFiles.visible(name, files, notes).stream().<SourceFile>map(Member::new).toList();
  }

  @Override
  public void close() throws IOException {
    zip.close();
  }

  private final class Member extends ByteSource implements SourceFile {
    private final String path;
    private final ZipEntry entry;
    private Path copy;

    Member(String path) {
      this.path = path;
      entry = entries.get(path);
    }

    @Override
    public String name() {
      return name + "/" + path;
    }

    @Override
    public ByteSource bytes() {
      return this;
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
        Path written = copies.newFolder().resolve("member");
        copyTo(MoreFiles.asByteSink(written));
        copy = written;
      }
      return copy;
    }

    @Override
    public Optional<SourceFile> companion(String wanted) {
      return siblings.find(name(), wanted);
    }
  }
}
