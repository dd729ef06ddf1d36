package org.geoquilt.node.command;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JvmSizeTest {
  @Test
  void theBufferPoolIsAsLargeAsTheHeapUnlessTheMachineIsTooSmall() {
    assertThat(buffers(4096, 1)).isEqualTo(1024);
    assertThat(buffers(1500, 1)).isEqualTo(142);
    assertThat(buffers(125 << 10, 1000)).isEqualTo(16);
  }

  private static long buffers(long machine, int workers) {
    JvmSize size = new Machine(4, machine, Long.MAX_VALUE).worker(workers);
    return size.overridden(MemorySize.parse("1g"), null).buffers().mebibytes();
  }
}
