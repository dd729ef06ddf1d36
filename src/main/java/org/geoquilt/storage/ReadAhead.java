package org.geoquilt.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The kernel's reading of the pages around a fault, which can be megabytes. */
final class ReadAhead {
  private static final int MADV_RANDOM = 1;

  @SuppressWarnings("restricted") // Java has no call of its own for this advice.
  private static final MethodHandle MADVISE =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

  private ReadAhead() {}

  /** Only advice: a kernel that refuses it reads more, and nothing else changes. */
  static void turnOff(MemorySegment mapping) {
    try {
      int _ = (int) MADVISE.invokeExact(mapping, mapping.byteSize(), MADV_RANDOM);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }
}
