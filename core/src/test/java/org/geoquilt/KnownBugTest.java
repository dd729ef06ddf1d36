package org.geoquilt;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
  @Test
  void onlyTheExpectedFailureIsExcused() {
    assertThatThrownBy(() -> KnownBug.Expectation.expect("b", "lost", () -> fail("a row is lost")))
        .isInstanceOf(TestAbortedException.class);
    assertThatThrownBy(() -> KnownBug.Expectation.expect("b", "lost", () -> fail("no cluster")))
        .isExactlyInstanceOf(AssertionError.class);
    assertThatThrownBy(() -> KnownBug.Expectation.expect("b", "lost", () -> {}))
        .isExactlyInstanceOf(AssertionError.class);
  }
}
