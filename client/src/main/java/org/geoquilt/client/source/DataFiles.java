package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells by their names which files of a folder, an archive or an S3 prefix hold rows. */
final class DataFiles {
  private static final Pattern SIDECARS_OF_SHAPEFILE =
      Pattern.compile("shx|dbf|prj|cpg|cst|qpj|qmd|qml|qix|fix|sb[nx]|fb[nx]|ai[nh]|ixs|mxs|lyr");
  private static final Pattern SIDECARS_OF_TABLE = Pattern.compile("prj|csvt|qpj|qmd|qml");

  /**
   * Delimited text and Parquet are recognised by their content, so they may have any extension but
   * these.
   */
  private static final Pattern NOT_A_TABLE =
      Pattern.compile("shp|gpkg(-.*)?|fgb|.*json.*|zip|csvt|" + SIDECARS_OF_SHAPEFILE);

  /** What Spark, Hadoop, macOS and Windows leave beside data. It never holds rows. */
  private static final Pattern MARKER =
      Pattern.compile(
          "(?s)_SUCCESS|_(common_)?metadata|_(committed|started)_(vacuum)?\\d+|.*_\\$folder\\$|\\..*\\.crc"
              + "|\\._.*|\\.DS_Store|(?i:thumbs\\.db|desktop\\.ini)");

  /** Hidden files, and the folders of a job's unfinished work, may hold rows or copies of them. */
  private static final Pattern HIDDEN =
      Pattern.compile(
          "(?s)\\.(?!\\.?$)[^=]*|_temporary|_(task_)?te?mp([._-].*)?|_\\w*staging"
              + "|_logs|_spark_metadata|_\\w*manifest(\\..*)?");

  private static final Pattern DOCUMENT =
      Pattern.compile(
          "(?is).*\\.(xml|html?|pdf|md|rtf|docx?|png|jpe?g|atx)"
              + "|(.*\\.|_)?(read_?me|licen[cs]e|copyright|version|citations?|rights)(\\.txt)?");
  private static final Pattern SQLITE_LOG = Pattern.compile("(?is)(.*)-(wal|shm|journal)");

  private DataFiles() {}

  static String stem(String name) {
    return name.replaceFirst("\\.[^./]*$", "");
  }

  private static Optional<Pattern> sidecarsOf(String file) {
    String extension = extension(uncompressed(file));
    if (extension.equals("shp")) {
      return Optional.of(SIDECARS_OF_SHAPEFILE);
    }
    return NOT_A_TABLE.matcher(extension).matches()
        ? Optional.empty()
        : Optional.of(SIDECARS_OF_TABLE);
  }

  /** Returns the stem that a file's sidecars have, which is {@code a} for {@code a.csv.gz}. */
  static String companionStem(String name) {
    return stem(uncompressed(name));
  }

  private static String uncompressed(String name) {
    return name.replaceFirst("(?i)\\.gz$", "");
  }

  static String folded(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  /** Returns the extension in lower case, without its point. */
  static String extension(String name) {
    return folded(name.substring(Math.min(name.length(), stem(name).length() + 1)));
  }

  /**
   * Leaves out markers and hidden files, and gives one note for each hidden file or folder.
   *
   * @param names the paths of files below the container
   */
  static List<String> visible(String container, Collection<String> names, Consumer<String> notes) {
    List<String> visible = new ArrayList<>();
    Set<String> hidden = new LinkedHashSet<>();
    for (String name : names) {
      List<String> parts = Splitter.on('/').omitEmptyStrings().splitToList(name);
      checkArgument(
          !parts.contains("_delta_log") && !parts.contains(".hoodie"),
          "%s is a Delta Lake or Hudi table, whose files hold deleted rows too; export it first",
          container);
      if (!parts.contains("__MACOSX") && !MARKER.matcher(Iterables.getLast(parts, "")).matches()) {
        int first = Iterables.indexOf(parts, part -> HIDDEN.matcher(part).matches());
        if (first < 0) {
          visible.add(name);
        } else {
          hidden.add(String.join("/", parts.subList(0, first + 1)));
        }
      }
    }
    String folder = container.endsWith("/") ? container : container + "/";
    hidden.forEach(name -> notes.accept(folder + name + " is hidden or temporary, and left out"));
    return visible;
  }

  /** Leaves out the companions of other files, and documents, of which it gives a note. */
  static List<SourceFile> among(List<SourceFile> files, Consumer<String> notes) {
    ListMultimap<String, SourceFile> byStem =
        Multimaps.index(files, file -> folded(companionStem(file.name())));
    List<SourceFile> data = new ArrayList<>();
    for (SourceFile file : files) {
      String name = file.name();
      if (byStem.get(folded(stem(name))).stream()
          .anyMatch(other -> isReadWith(name, other.name()))) {
        continue;
      }
      if (DOCUMENT.matcher(file.fileName()).matches()) {
        notes.accept(name + " is taken for a document, and left out");
      } else if (extension(name).startsWith("gpkg-")) {
        notes.accept(name + " belongs to no GeoPackage here, and is left out");
      } else {
        data.add(file);
      }
    }
    return data;
  }

  static boolean mayHaveCompanions(String file) {
    return extension(file).equals("gpkg") || sidecarsOf(file).isPresent();
  }

  /** Returns whether a file is part of another, as its attributes are of a Shapefile. */
  static boolean isReadWith(String companion, String file) {
    Matcher log = SQLITE_LOG.matcher(companion);
    if (log.matches()) {
      return folded(log.group(1)).equals(folded(file));
    }
    return folded(stem(companion)).equals(folded(companionStem(file)))
        && sidecarsOf(file)
            .filter(known -> known.matcher(extension(companion)).matches())
            .isPresent();
  }
}
