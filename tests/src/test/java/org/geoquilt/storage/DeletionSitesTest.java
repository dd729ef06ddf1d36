package org.geoquilt.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each method that can destroy stored rows must be listed, with the fact that it acts on. */
@Tag("slow")
class DeletionSitesTest {
  private static final Path LIST = Path.of("journal/deleting-on-recorded-facts.md");

  private static final Pattern DESTRUCTIVE =
      Pattern.compile(
          "Files\\.(delete|deleteIfExists|move)|File\\.delete|MoreFiles\\.delete\\w+|WatchedDisk\\.delete"
              + "|Volume\\.replaceFile|StoredSegment\\.markUnwanted|(Segment)?LayerFiles\\.(delete|save)"
              + "|SegmentStore\\.(delete|deleteUnless|discard|retire)|Salvage\\.delete"
              + "|SegmentDirectory\\.deleteQuarantined|LayerSet\\.replace"
              + "|LayerPruner\\.(shrink|drop|dropWholeLayers|keepOnly)");

  @Test
  void testEveryMethodThatDeletesIsListed() throws IOException {
    String listed = Files.readString(LIST);
    List<String> sites =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("org.geoquilt.storage", "org.geoquilt.cluster.replication")
                .stream()
                .flatMap(type -> type.getAccessesFromSelf().stream())
                .filter(
                    access ->
                        DESTRUCTIVE
                            .matcher(
                                access.getTargetOwner().getSimpleName() + "." + access.getName())
                            .matches())
                .map(
                    access ->
                        access.getOriginOwner().getSimpleName()
                            + "."
                            + access.getOrigin().getName())
                .distinct()
                .sorted()
                .toList();

    assertThat(sites).contains("LayerStore.install");
    assertThat(sites)
        .filteredOn(site -> !listed.contains("`" + site + "`"))
        .as("missing from %s", LIST)
        .isEmpty();
  }
}
