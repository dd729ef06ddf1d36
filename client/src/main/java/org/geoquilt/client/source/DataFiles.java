package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Tells by their names which files of a folder, an archive or an S3 prefix hold rows. */
final class DataFiles {
  private static final Pattern SIDECAR =
      Pattern.compile(
          "(?is)(.*)\\.(shx|dbf|prj|cpg|cst|qpj|qmd|qml|qix|fix|sb[nx]|fb[nx]|ai[nh]|ixs|mxs|lyr)");
  private static final Pattern DOCUMENT =
      Pattern.compile(
          "(?is).*\\.(xml|html?|pdf|md|rtf|docx?|png|jpe?g|atx)"
              + "|(.*\\.)?(read_?me|licen[cs]e|copyright|version|citations?|rights)(\\.txt)?");
  private static final Pattern SQLITE_LOG = Pattern.compile("(?is).*\\.gpkg-(wal|shm|journal)");

  private DataFiles() {}

  static String stem(String name) {
    return name.replaceFirst("\\.[^./]*$", "");
  }

  /**
   * Returns whether a file is its writer's own note, such as {@code _SUCCESS}: it or a folder below
   * the container starts with a point or an underscore.
   */
  static boolean isHidden(String container, String relative) {
    List<String> parts = Splitter.on('/').omitEmptyStrings().splitToList(relative);
    checkArgument(
        !parts.contains("_delta_log") && !parts.contains(".hoodie"),
        "%s is a Delta Lake or Hudi table, whose files hold deleted rows too; export it first",
        container);
    return parts.stream().anyMatch(part -> part.matches("(?!\\.\\.?$)[._][^=]*"));
  }

  /** Leaves out the files that another is read with, and documents, of which it gives a note. */
  static List<SourceFile> among(List<SourceFile> files, Consumer<String> notes) {
    Set<String> names =
        files.stream()
            .map(file -> file.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.toSet());
    List<SourceFile> data = new ArrayList<>();
    for (SourceFile file : files) {
      Matcher sidecar = SIDECAR.matcher(file.name().toLowerCase(Locale.ROOT));
      boolean isCompanion =
          (sidecar.matches() && names.contains(sidecar.group(1) + ".shp"))
              || SQLITE_LOG.matcher(file.name()).matches();
      if (DOCUMENT.matcher(file.fileName()).matches()) {
        notes.accept(file.name() + " is taken for a document, and left out");
      } else if (!isCompanion) {
        data.add(file);
      }
    }
    return data;
  }

  /** Returns whether a file is needed to read another, as a Shapefile needs its attributes. */
  static boolean isReadWith(String companion, String file) {
    return companion.equals(file + "-wal")
        || (file.matches("(?is).*\\.shp")
            && stem(companion).equals(stem(file))
            && SIDECAR.matcher(companion).matches());
  }
}
