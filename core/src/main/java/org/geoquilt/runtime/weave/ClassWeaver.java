package org.geoquilt.runtime.weave;

import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.geoquilt.runtime.Checkpoint;
import org.geoquilt.runtime.InterruptibleText;

/**
 * Bytecode weaving: gives one class its polls at the {@link PollSites}, and the stand-ins of {@link
 * InterruptibleText}. A library's class also loses the power to swallow a stop.
 */
final class ClassWeaver {
  private static final ClassDesc CHECKPOINT = ClassDesc.of(Checkpoint.class.getName());
  private static final ClassDesc STAND_INS = ClassDesc.of(InterruptibleText.class.getName());
  private static final Set<String> CATCH_ALL =
      Set.of("java/lang/RuntimeException", "java/lang/Exception");
  private static final Set<String> REPLACED =
      Stream.of(InterruptibleText.class.getDeclaredMethods())
          .map(ClassWeaver::signature)
          .collect(Collectors.toSet());

  private final ClassFile format;

  /** The loader finds the classes that the woven ones refer to. */
  ClassWeaver(ClassLoader loader) {
    format =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.defaultResolver()
                    .orElse(ClassHierarchyResolver.ofResourceParsing(loader).cached())));
  }

  private static String signature(Method method) {
    return method.getName()
        + MethodType.methodType(method.getReturnType(), method.getParameterTypes())
            .descriptorString();
  }

  /** Weaving a class again changes nothing. */
  byte[] weave(byte[] compiled, boolean ofLibrary) {
    ClassModel model = format.parse(compiled);
    if (polls(model)) {
      return compiled;
    }
    return format.transformClass(
        model,
        (builder, member) -> {
          if (member instanceof MethodModel method) {
            builder.transformMethod(
                method,
                (rebuilt, part) -> {
                  if (part instanceof CodeModel code) {
                    rebuilt.withCode(out -> weave(method, code, ofLibrary, out));
                  } else {
                    rebuilt.with(part);
                  }
                });
          } else {
            builder.with(member);
          }
        });
  }

  private static boolean polls(ClassModel model) {
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member
          && member.owner().matches(CHECKPOINT)
          && member.name().equalsString("poll")) {
        return true;
      }
    }
    return false;
  }

  private static void weave(
      MethodModel method, CodeModel code, boolean ofLibrary, CodeBuilder out) {
    List<CodeElement> elements = code.elementList();
    PollSites sites = PollSites.of(method, elements);
    Set<Label> handlers = ofLibrary ? handlersOfAnything(code) : Set.of();
    if (sites.onEntry()) {
      out.invokestatic(CHECKPOINT, "poll", MTD_void);
    }
    for (int at = 0; at < elements.size(); at++) {
      CodeElement element = elements.get(at);
      if (sites.jumps().get(at)) {
        out.invokestatic(CHECKPOINT, "poll", MTD_void);
      }
      if (element instanceof InvokeInstruction call && hasStandIn(call)) {
        out.invokestatic(STAND_INS, call.name().stringValue(), withReceiver(call));
      } else {
        out.with(element);
      }
      if (element instanceof LabelTarget target && handlers.contains(target.label())) {
        out.dup()
            .invokestatic(CHECKPOINT, "rethrowIfStop", MethodTypeDesc.of(CD_void, CD_Throwable));
      }
    }
  }

  private static Set<Label> handlersOfAnything(CodeModel code) {
    return code.exceptionHandlers().stream()
        .filter(
            each ->
                each.catchType()
                    .filter(type -> CATCH_ALL.contains(type.asInternalName()))
                    .isPresent())
        .map(each -> each.handler())
        .collect(Collectors.toSet());
  }

  private static boolean hasStandIn(InvokeInstruction call) {
    return call.opcode() == Opcode.INVOKEVIRTUAL
        && REPLACED.contains(call.name().stringValue() + withReceiver(call).descriptorString());
  }

  private static MethodTypeDesc withReceiver(InvokeInstruction call) {
    return call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol());
  }
}
