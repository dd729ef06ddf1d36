package org.geoquilt.cluster.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BatchAssemblerTest {
  private final BatchAssembler assembler = new BatchAssembler();

  private List<String> add(boolean isContinued, String... batches) {
    List<byte[]> bytes = Stream.of(batches).map(each -> each.getBytes(UTF_8)).toList();
    return assembler.add(new TaskReply(bytes, null, 0, isContinued, null)).stream()
        .map(each -> new String(each, UTF_8))
        .toList();
  }

  @Test
  void testPiecesAreJoinedAcrossReportsOfProgress() {
    assertThat(add(false, "a", "b")).containsExactly("a", "b");
    assertThat(add(true, "c")).isEmpty();
    assertThat(add(false)).isEmpty();
    assertThat(add(true, "d")).isEmpty();
    assertThat(add(false, "", "e")).containsExactly("cd", "e");
    assertThat(add(false, "f")).containsExactly("f");
  }
}
