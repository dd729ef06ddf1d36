package org.geoquilt;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Maven keeps the modules in order. This does the same for the packages within them. */
class LayeringTest {
  private static final List<String> MODULES =
      List.of("core", "engine", "server", "client", "bench", "cli");

  /** Each package, with its subpackages, may depend only on those before it. */
  private static final List<String> LAYERS =
      Stream.of(
              "error runtime geometry data crs tiling expression export",
              "plan storage catalog operator scan join optimizer sql",
              "security metadata rpc cluster session pgwire console monitoring node",
              "client",
              "bench",
              "cli")
          .flatMap(module -> Stream.of(module.split(" ")))
          .toList();

  private static final JavaClasses CODE =
      new ClassFileImporter()
          // Core also has the woven copies of two libraries.
          .withImportOption(
              file -> !file.contains("/org/locationtech/") && !file.contains("/net/sf/"))
          .importPaths(MODULES.stream().map(module -> Path.of(module, "target/classes")).toList());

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
    classes().should().resideInAnyPackage(packages(LAYERS)).check(CODE);
  }

  @Test
  void noPackagesOrSubpackagesFormACycle() {
    slices().matching("org.geoquilt.(**)").should().beFreeOfCycles().check(CODE);
  }

  @Test
  void theGatewaysAndTheWorkersHalvesOfAQueryLieApart() {
    slices()
        .matching("org.geoquilt.cluster.(gateway|worker)..")
        .should()
        .notDependOnEachOther()
        .check(CODE);
  }

  @Test
  void dispatchHoldsOnlyWhatBothHalvesUse() {
    String dispatch = "org.geoquilt.cluster.dispatch";
    for (String half : List.of("org.geoquilt.cluster.gateway", "org.geoquilt.cluster.worker")) {
      Set<JavaClass> unused = new HashSet<>(CODE.getPackage(dispatch).getClasses());
      Deque<JavaClass> users = new ArrayDeque<>(CODE.getPackage(half).getClasses());
      while (!users.isEmpty()) {
        users.remove().getDirectDependenciesFromSelf().stream()
            .map(Dependency::getTargetClass)
            .filter(unused::remove)
            .forEach(users::add);
      }
      assertThat(unused)
          .filteredOn(type -> type.isTopLevelClass() && !type.getName().endsWith("package-info"))
          .as("not used by " + half)
          .isEmpty();
    }
  }

  /**
   * On two cores the common pool has one thread, which a test shares with the nodes in its JVM. So
   * only computations may use it: parallel streams, and the two classes that make a client's rows.
   */
  @Test
  void nothingThatMayWaitRunsInTheCommonPool() {
    List<Path> tests =
        Stream.concat(MODULES.stream(), Stream.of("tests"))
            .map(module -> Path.of(module, "target/test-classes"))
            .filter(Files::exists)
            .toList();
    assertThat(
            Stream.concat(CODE.stream(), new ClassFileImporter().importPaths(tests).stream())
                .flatMap(type -> type.getMethodCallsFromSelf().stream())
                .filter(LayeringTest::startsWorkInTheCommonPool)
                .map(call -> call.getOriginOwner().getSimpleName()))
        .containsOnly("ParallelRowReader", "LateLoads");
  }

  private static boolean startsWorkInTheCommonPool(JavaMethodCall call) {
    JavaClass owner = call.getTargetOwner();
    if (owner.isEquivalentTo(ForkJoinPool.class)) {
      return call.getName().equals("commonPool");
    }
    return owner.isEquivalentTo(CompletableFuture.class)
        && (call.getName().endsWith("Async") || call.getName().equals("delayedExecutor"))
        && !call.getTarget().getRawParameterTypes().getLast().isEquivalentTo(Executor.class);
  }

  /** A rewrite may copy a scan. Whoever makes a new one for a client must ask TableAccess. */
  @Test
  void storedRowsHaveOneDoor() {
    Set<String> forTheSystemsOwnUse =
        Set.of(
            "EarlierTables",
            "KeyConflicts",
            "KeySearch",
            "LikelyQueries",
            "ResidentStep",
            "RowConflicts",
            "RowIdSpans",
            "RowSearch",
            "RowVersions",
            "TableRestore",
            "TimeTravel",
            "UniqueColumns",
            "VolatileReadCheck",
            "WarmUpQueries");
    assertThat(callers("plan.Scan", "<init>", "sql"))
        .isSubsetOf(Sets.union(forTheSystemsOwnUse, Set.of("BoundTable")))
        .contains("BoundTable");
    // The first two work for TableAccess, and the last only describes a policy.
    assertThat(callers("sql.planner.BoundTable", "scan", "sql"))
        .containsOnly("PastTable", "ChangedRows", "TableAccess", "PolicyColumns");
  }

  /** Whatever answers a client gets summaries from VisibleSummaries. */
  @Test
  void summariesHaveOneDoor() {
    // A map's layer keeps the whole summary on the server, to spare work.
    assertThat(callers("catalog.Table", "geometry|statistics|footprint", "session"))
        .containsOnly("MapLayer");
  }

  /** Returns the classes, from one layer on, that call or refer to some of a class's methods. */
  private static Set<String> callers(String type, String methods, String firstLayer) {
    List<String> layers = LAYERS.subList(LAYERS.indexOf(firstLayer), LAYERS.size());
    return CODE.get("org.geoquilt." + type).getAccessesToSelf().stream()
        .filter(access -> access.getName().matches(methods))
        .map(access -> access.getOriginOwner().getName().split("[.$]", -1))
        .filter(path -> layers.contains(path[2]))
        .map(
            path ->
                Stream.of(path)
                    .filter(name -> Character.isUpperCase(name.charAt(0)))
                    .findFirst()
                    .orElseThrow())
        .collect(toSet());
  }

  @Test
  void noClassNameIsUsedTwice() throws IOException {
    List<Path> files = sources("src");
    files.removeIf(file -> file.endsWith("package-info.java"));
    assertThat(files.stream().collect(groupingBy(Path::getFileName)).values())
        .allSatisfy(namesakes -> assertThat(namesakes).hasSize(1));
  }

  @Test
  void everyPackageSaysWhatItIsFor() throws IOException {
    assertThat(sources("src/main").stream().map(Path::getParent).distinct())
        .allSatisfy(directory -> assertThat(directory.resolve("package-info.java")).exists());
  }

  private static List<Path> sources(String under) throws IOException {
    List<Path> sources = new ArrayList<>();
    for (String module : Stream.concat(MODULES.stream(), Stream.of("tests")).toList()) {
      if (Files.exists(Path.of(module, under))) {
        try (Stream<Path> files = Files.walk(Path.of(module, under))) {
          files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
        }
      }
    }
    return sources;
  }

  private static String[] packages(List<String> layers) {
    return layers.stream().map(layer -> "org.geoquilt." + layer + "..").toArray(String[]::new);
  }
}
