package org.geoquilt;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayeringTest {
  /** Each package may depend only on those before it. */
  private static final List<String> LAYERS =
      List.of(
          "error",
          "runtime",
          "geometry",
          "data",
          "crs",
          "tiling",
          "expression",
          "plan",
          "storage",
          "catalog",
          "operator",
          "scan",
          "join",
          "optimizer",
          "sql",
          "security",
          "metadata",
          "rpc",
          "cluster",
          "session",
          "pgwire",
          "console",
          "monitoring",
          "node",
          "client",
          "bench",
          "cli");

  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.geoquilt");

  @Test
  void noLayerDependsOnALaterOne() {
    for (int layer = 1; layer < LAYERS.size(); layer++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(LAYERS.subList(0, layer)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(LAYERS.subList(layer, layer + 1)))
          .check(CODE);
    }
  }

  @Test
  void everyClassIsInALayer() {
    classes()
        .that()
        .doNotHaveSimpleName("package-info")
        .should()
        .resideInAnyPackage(packages(LAYERS))
        .check(CODE);
  }

  private static String[] packages(List<String> layers) {
    return layers.stream().map(layer -> "org.geoquilt." + layer + "..").toArray(String[]::new);
  }
}
