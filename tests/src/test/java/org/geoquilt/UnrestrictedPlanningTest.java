package org.geoquilt;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.List;
import java.util.stream.Stream;
import org.geoquilt.plan.Plan;
import org.geoquilt.sql.planner.NameEnvironment;
import org.junit.jupiter.api.Test;

/** Lists the code that plans without a check of rights. Whoever adds to it must say why here. */
class UnrestrictedPlanningTest {
  private static final JavaClasses CODE =
      new ClassFileImporter().importPaths("engine/target/classes", "server/target/classes");

  @Test
  void testOnlyKnownClassesAskForUnrestrictedRights() {
    Stream<JavaClass> callers =
        CODE.stream()
            .filter(
                type ->
                    type.getAccessesFromSelf().stream()
                        .anyMatch(access -> access.getName().equals("unrestricted")));

    assertThat(callers.map(JavaClass::getSimpleName))
        .containsExactlyInAnyOrder(
            // It plans nothing: an idle session has no right to lose.
            "AccessControl",
            // It only describes a new function's body.
            "FunctionCheck",
            // They only describe a statement, as PostgreSQL does without a check.
            "StatementBindings",
            // The next test lists who keeps this default.
            "NameEnvironment",
            // These run one fixed query of spatial_ref_sys, which must be a plain table.
            "StatementContext",
            "StatementQueries");
  }

  @Test
  void testEnvironmentsWithoutRightsCanRunNothing() {
    List<JavaClass> withoutRights =
        CODE.get(NameEnvironment.class).getAllSubclasses().stream()
            .filter(type -> type.tryGetMethod("rights").isEmpty())
            .toList();

    // The first two find the types and names in a stored text. The third plans an expression over
    // one row, and the last a fixed query of a table that does not exist.
    assertThat(withoutRights)
        .extracting(JavaClass::getSimpleName)
        .containsExactlyInAnyOrder(
            "DescribingEnvironment", "Observer", "RuleEnvironment", "PlannerWarmUp");
    assertThat(withoutRights).noneMatch(type -> type.tryGetMethod("run", Plan.class).isPresent());
  }
}
