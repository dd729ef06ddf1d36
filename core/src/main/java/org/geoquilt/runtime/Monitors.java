package org.geoquilt.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.reflect.AccessFlag;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Whether a frame of a stack holds a monitor, read from its class file. The JVM would tell too, but
 * stops all threads to do so.
 */
final class Monitors {
  /** The compiler's handler for a block stores the exception, loads the lock, and leaves. */
  private static final int MOST_BYTES_BEFORE_EXIT = 8;

  private static final int MAX_CODE_BYTES = 1 << 16;

  /** For each method that takes one, by name and descriptor, the bytecodes at which it is held. */
  private static final ClassValue<Map<String, BitSet>> HELD =
      new ClassValue<>() {
        @Override
        protected Map<String, BitSet> computeValue(Class<?> type) {
          return read(type);
        }
      };

  private Monitors() {}

  /** The frame must come from a walker that retains classes. */
  static boolean areHeldBy(StackWalker.StackFrame frame) {
    Map<String, BitSet> methods = HELD.get(frame.getDeclaringClass());
    BitSet held =
        methods.isEmpty() ? null : methods.get(frame.getMethodName() + frame.getDescriptor());
    return held != null && held.get(Math.max(0, frame.getByteCodeIndex()));
  }

  private static Map<String, BitSet> read(Class<?> type) {
    Map<String, BitSet> methods = new HashMap<>();
    try (InputStream file =
        type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
      // A class that was made at run time has none.
      if (file != null) {
        for (MethodModel method : ClassFile.of().parse(file.readAllBytes()).methods()) {
          BitSet held = new BitSet();
          if (method.flags().has(AccessFlag.SYNCHRONIZED)) {
            held.set(0, MAX_CODE_BYTES);
          }
          method.findAttribute(Attributes.code()).ifPresent(code -> addBlocks(code, held));
          if (!held.isEmpty()) {
            methods.put(
                method.methodName().stringValue() + method.methodType().stringValue(), held);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return methods;
  }

  /** A {@code synchronized} block is what a handler covers that does nothing but leave it. */
  private static void addBlocks(CodeAttribute code, BitSet held) {
    if (code.exceptionHandlers().isEmpty()) {
      return;
    }
    BitSet exits = new BitSet();
    int at = 0;
    for (CodeElement element : code) {
      if (element instanceof Instruction instruction) {
        exits.set(at, instruction.opcode() == Opcode.MONITOREXIT);
        at += instruction.sizeInBytes();
      }
    }
    for (ExceptionCatch handler : code.exceptionHandlers()) {
      int start = code.labelToBci(handler.handler());
      if (handler.catchType().isEmpty()
          && !exits.get(start, start + MOST_BYTES_BEFORE_EXIT + 1).isEmpty()) {
        held.set(code.labelToBci(handler.tryStart()), code.labelToBci(handler.tryEnd()));
      }
    }
  }
}
