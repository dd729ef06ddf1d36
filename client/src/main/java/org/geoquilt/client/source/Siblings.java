package org.geoquilt.client.source;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The files among which a file's companions are found, such as a Shapefile's attributes. Letter
 * case does not count, as on the systems where most of these files are made, unless it tells two
 * files apart.
 */
interface Siblings {
  Siblings NONE = (_, _) -> Optional.empty();

  /** Returns the file of the wanted name that belongs to the owner. It fails if several might. */
  Optional<SourceFile> find(String owner, String wanted);

  static Siblings among(Collection<String> names, Function<String, SourceFile> open) {
    ListMultimap<String, String> spellings = Multimaps.index(names, DataFiles::folded);
    return (owner, wanted) -> {
      List<String> all = spellings.get(DataFiles.folded(wanted));
      List<String> ownerStems =
          spellings.get(DataFiles.folded(owner)).stream().map(DataFiles::companionStem).toList();
      List<String> own =
          all.stream().filter(name -> DataFiles.stem(name).equals(DataFiles.stem(wanted))).toList();
      List<String> unowned =
          all.stream().filter(name -> !ownerStems.contains(DataFiles.stem(name))).toList();
      List<String> found = all.contains(wanted) ? List.of(wanted) : own.isEmpty() ? unowned : own;
      checkArgument(found.size() <= 1, "each of %s may belong to it; keep only one", found);
      return found.stream().findAny().map(open);
    };
  }

  /** The folder is listed at most once, when a companion is first missed under its exact name. */
  static Siblings inFolder(Path folder) {
    Supplier<Siblings> listed = Suppliers.memoize(() -> list(folder));
    return (owner, wanted) ->
        Files.exists(Path.of(wanted))
            ? Optional.of(SourceFile.of(Path.of(wanted)))
            : listed.get().find(owner, wanted);
  }

  private static Siblings list(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return among(files.map(Path::toString).toList(), name -> SourceFile.of(Path.of(name)));
    } catch (AccessDeniedException _) {
      // A folder may let its files be read by name, and not be listed.
      return NONE;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
