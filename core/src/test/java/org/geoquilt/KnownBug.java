package org.geoquilt;

import com.google.common.base.Throwables;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/**
 * An expected failure: the test asserts what is right, and shows a bug that is still open. It is
 * reported as skipped while it fails in the given way. It fails if it passes, or fails otherwise.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@ExtendWith(KnownBug.Expectation.class)
public @interface KnownBug {
  /** As the README's known issues have it. */
  String name();

  /** Part of the message of the failure, or of one of its causes. */
  String failsWith();

  /** Runs the marked tests. */
  final class Expectation implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
      KnownBug bug = call.getExecutable().getAnnotation(KnownBug.class);
      expect(bug.name(), bug.failsWith(), test::proceed);
    }

    @Override
    public void interceptTestTemplateMethod(
        Invocation<Void> test, ReflectiveInvocationContext<Method> call, ExtensionContext context) {
      interceptTestMethod(test, call, context);
    }

    /** The same for a test that is made at run time. It always throws. */
    public static void expect(String name, String failsWith, Executable test) {
      try {
        test.execute();
      } catch (Throwable failure) {
        if (Throwables.getCausalChain(failure).stream()
            .anyMatch(cause -> String.valueOf(cause.getMessage()).contains(failsWith))) {
          throw new TestAbortedException("known bug " + name, failure);
        }
        throw new AssertionError("it fails, but not as the known bug " + name + " does", failure);
      }
      throw new AssertionError(name + " no longer shows: remove its mark and its known issue");
    }
  }
}
