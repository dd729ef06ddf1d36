package org.geoquilt.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * In CSV, a row of NULLs has the same bytes as a spreadsheet's empty row. An export that has such
 * rows says so in a way that changes nothing for other programs: its header has needless quotation
 * marks around the second name, but not around the first. See
 * journal/bugs/null-row-is-skipped-in-csv.md.
 */
public final class NullRowMark {
  private static final String WORD = "[^\\s\",;|](?:[^\",;|\t\r\n]*[^\\s\",;|])?";

  private static final String FIRST_NAME = "(?:(?:\"[^\"]*+\")++|[^\",\r\n]++),";

  private static final Pattern UNMARKED = Pattern.compile(FIRST_NAME + "(" + WORD + ")[,\n]");
  private static final Pattern MARKED = Pattern.compile(FIRST_NAME + "\"" + WORD + "\"[,\r\n]");
  private static final int HEADER_BYTES = 1 << 12;

  private NullRowMark() {}

  /** The text starts with a header whose first name is not quoted without need. */
  public static boolean isIn(String text) {
    return MARKED.matcher(text).region(0, Math.min(text.length(), HEADER_BYTES)).lookingAt();
  }

  /** Rewrites a file whose header has no needless quotation marks. */
  public static void addTo(Path file) throws IOException {
    try (AtomicFile marked = new AtomicFile(file)) {
      try (InputStream in = Files.newInputStream(file);
          OutputStream out = Files.newOutputStream(marked.path())) {
        // In this encoding each byte is one character, so a letter that is cut stays as it is.
        out.write(marked(new String(in.readNBytes(HEADER_BYTES), ISO_8859_1)).getBytes(ISO_8859_1));
        in.transferTo(out);
      }
      marked.publish();
    }
  }

  /** Whether a text that starts with a header has names that can carry the mark. */
  public static boolean fits(String start) {
    // After a quoted #, the mark would look like the work of a writer that quotes everything.
    return UNMARKED.matcher(start).region(0, Math.min(start.length(), HEADER_BYTES - 2)).lookingAt()
        && !start.startsWith("\"#");
  }

  /** Returns the text with the mark in its header. It throws unless the mark {@link #fits}. */
  public static String marked(String start) {
    Matcher name = UNMARKED.matcher(start);
    if (!fits(start) || !name.lookingAt()) {
      throw unfitNames();
    }
    return new StringBuilder(start).insert(name.end(1), '"').insert(name.start(1), '"').toString();
  }

  public static IllegalArgumentException unfitNames() {
    return new IllegalArgumentException(
        "a row is wholly NULL, which CSV can keep only if the first two columns have plain names; rename them with AS");
  }
}
