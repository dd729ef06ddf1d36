package org.geoquilt;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.Resources;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.geoquilt.catalog.Role;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.format.BinaryFormat;
import org.geoquilt.data.format.Ewkb;
import org.geoquilt.data.type.GeometryType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Nothing that is stored may depend on what Java calls a class, a field or a constant, or on the
 * order of constants. {@code UpgradeTest} notices when that has done harm; this notices it sooner.
 */
@Tag("slow")
class StoredFormatTest {
  /** All that writes or reads what outlives a process, or decides where a row lies. */
  private static final DescribedPredicate<JavaClass> STORING =
      resideInAnyPackage(
              "org.geoquilt.geometry..",
              "org.geoquilt.storage..",
              "org.geoquilt.catalog..",
              "org.geoquilt.metadata",
              "org.geoquilt.metadata.entry",
              "org.geoquilt.metadata.member",
              "org.geoquilt.metadata.lease",
              "org.geoquilt.metadata.version",
              "org.geoquilt.metadata.audit",
              "org.geoquilt.metadata.label",
              "org.geoquilt.client.backup..")
          // Its order is its rank, and is not stored.
          .and(DescribedPredicate.not(belongToAnyOf(Role.class)))
          .or(belongToAnyOf(BinaryFormat.class, Ewkb.class, GeometryType.class));

  private static final JavaClasses CODE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.geoquilt");

  private static final Set<String> OF_ENUMS =
      Set.of("name", "valueOf", "hashCode", "toString", "compareTo");

  private static final Set<String> OF_CLASSES =
      Set.of(
          "getName",
          "getSimpleName",
          "getTypeName",
          "getRecordComponents",
          "getEnumConstants",
          "forName");

  private static final Set<Opcode> SWITCHING =
      Set.of(Opcode.IALOAD, Opcode.TABLESWITCH, Opcode.LOOKUPSWITCH);

  private static final Pattern OF_JACKSON =
      Pattern.compile("readValue|writeValue.*|valueToTree|treeToValue|convertValue");

  @Test
  void nothingStoredDependsOnAJavaName() {
    assertThat(
            CODE.that(STORING).stream()
                .flatMap(type -> type.getAccessesFromSelf().stream())
                .filter(
                    access ->
                        isReflective(access) && !access.getOrigin().getName().equals("valueOf"))
                .map(JavaAccess::getDescription))
        .isEmpty();
  }

  private static boolean isReflective(JavaAccess<?> access) {
    JavaClass owner = access.getTargetOwner();
    return owner.isEquivalentTo(RecordCodec.class)
        || (owner.isAssignableTo(Enum.class) && OF_ENUMS.contains(access.getName()))
        || (owner.isEquivalentTo(Class.class) && OF_CLASSES.contains(access.getName()))
        || (owner.isEquivalentTo(ObjectMapper.class)
            && OF_JACKSON.matcher(access.getName()).matches());
  }

  @Test
  void nothingStoredDependsOnAnOrdinal() throws IOException {
    for (JavaClass type : CODE.that(STORING)) {
      byte[] compiled = Resources.toByteArray(type.getSource().orElseThrow().getUri().toURL());
      for (MethodModel method : ClassFile.of().parse(compiled).methods()) {
        assertThat(usesAnOrdinal(method))
            .as("%s.%s", type.getName(), method.methodName())
            .isFalse();
      }
    }
  }

  /** The compiler asks for it too: to switch on it at once, or to fill or read a switch's table. */
  private static boolean usesAnOrdinal(MethodModel method) {
    List<CodeElement> code =
        method.code().stream()
            .flatMap(CodeModel::elementStream)
            .filter(Instruction.class::isInstance)
            .toList();
    return IntStream.range(0, code.size())
        .anyMatch(
            at ->
                code.get(at) instanceof InvokeInstruction call
                    && call.name().equalsString("ordinal")
                    && !method.methodName().equalsString("<clinit>")
                    && !SWITCHING.contains(((Instruction) code.get(at + 1)).opcode()));
  }
}
