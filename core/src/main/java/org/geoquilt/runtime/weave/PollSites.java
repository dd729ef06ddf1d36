package org.geoquilt.runtime.weave;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Safepoint placement: where a method must poll, so that no more than one pass over an array lies
 * between two polls.
 *
 * <p>Every loop polls as it jumps back, except a <em>counted</em> one: an innermost loop that steps
 * an int, and does only arithmetic. The compiler unrolls those, so their method polls on entry
 * instead. So does a method that may be repeated without a woven loop: by recursion, by a stream or
 * by a sort.
 *
 * @param jumps the places, among the method's elements, of the jumps that need a poll before them
 */
record PollSites(boolean onEntry, BitSet jumps) {
  private static final Set<String> COMPARISONS = Set.of("compare", "compareTo");

  static PollSites of(MethodModel method, List<CodeElement> code) {
    Map<Label, Integer> passed = new HashMap<>();
    BitSet jumps = new BitSet();
    boolean hasCountedLoop = false;
    int lastInnerStart = -1;
    for (int at = 0; at < code.size(); at++) {
      if (code.get(at) instanceof LabelTarget target) {
        passed.put(target.label(), at);
      } else if (code.get(at) instanceof BranchInstruction jump
          && passed.containsKey(jump.target())) {
        int start = passed.get(jump.target());
        boolean counted = lastInnerStart <= start && isCounted(code.subList(start, at));
        jumps.set(at, !counted);
        hasCountedLoop |= counted;
        lastInnerStart = Math.max(lastInnerStart, start);
      }
    }
    return new PollSites(hasCountedLoop || isRepeatedFromOutside(method, code), jumps);
  }

  private static boolean isCounted(List<CodeElement> body) {
    return body.stream().anyMatch(IncrementInstruction.class::isInstance)
        && body.stream().allMatch(PollSites::isArithmetic);
  }

  private static boolean isRepeatedFromOutside(MethodModel method, List<CodeElement> code) {
    String name = method.methodName().stringValue();
    return COMPARISONS.contains(name)
        || (name.startsWith("lambda$") && !code.stream().allMatch(PollSites::isArithmetic))
        || (!name.equals("<init>") && code.stream().anyMatch(each -> calls(each, method)));
  }

  private static boolean calls(CodeElement element, MethodModel method) {
    return element instanceof InvokeInstruction call
        && call.name().equalsString(method.methodName().stringValue())
        && call.typeSymbol().equals(method.methodTypeSymbol());
  }

  /** A call from numbers to a number counts: if it has a loop of its own, it polls there. */
  private static boolean isArithmetic(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call -> isOfNumbers(call.typeSymbol()) || readsWord(call);
      case InvokeDynamicInstruction _,
          NewObjectInstruction _,
          NewPrimitiveArrayInstruction _,
          NewReferenceArrayInstruction _,
          NewMultiArrayInstruction _ ->
          false;
      default -> true;
    };
  }

  /** A handle reads several bytes of an array as one number. */
  private static boolean readsWord(InvokeInstruction call) {
    return call.owner().name().equalsString("java/lang/invoke/VarHandle")
        && call.name().equalsString("get");
  }

  private static boolean isOfNumbers(MethodTypeDesc type) {
    return type.returnType().isPrimitive()
        && !type.returnType().descriptorString().equals("V")
        && type.parameterList().stream().allMatch(ClassDesc::isPrimitive);
  }
}
