package org.geoquilt.cluster.write.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MirrorFanOutTest {
  private static final List<Integer> CHUNKS = IntStream.range(0, 500).boxed().toList();

  @Test
  void testEveryReaderGetsEveryChunk() {
    MirrorFanOut<Integer> fanOut = new MirrorFanOut<>(Duration.ofHours(1));
    var readers = Stream.generate(() -> readAll(fanOut.addReader())).limit(3).toList();
    merge(fanOut);
    readers.forEach(reader -> assertThat(reader.join()).isEqualTo(CHUNKS));
  }

  @Test
  void testStalledReaderIsDroppedButNeverTheLast() {
    MirrorFanOut<Integer> fanOut = new MirrorFanOut<>(Duration.ZERO);
    var stalled = fanOut.addReader();
    var last = readAll(fanOut.addReader());
    merge(fanOut);
    assertThat(last.join()).isEqualTo(CHUNKS);
    assertThatThrownBy(stalled::next).isInstanceOf(MirrorFanOut.DroppedException.class);
  }

  @Test
  void testNothingIsMergedForReadersThatHaveClosed() {
    MirrorFanOut<Integer> fanOut = new MirrorFanOut<>(Duration.ZERO);
    fanOut.addReader().close();
    assertThat(fanOut.awaitDemand()).isFalse();
  }

  @Test
  void testFailedMergeDoesNotLookComplete() {
    MirrorFanOut<Integer> fanOut = new MirrorFanOut<>(Duration.ZERO);
    var reader = fanOut.addReader();
    fanOut.fail(new IllegalStateException("damaged"));
    assertThatThrownBy(reader::next).hasMessage("damaged");
  }

  private static void merge(MirrorFanOut<Integer> fanOut) {
    assertThat(fanOut.awaitDemand()).isTrue();
    CHUNKS.forEach(fanOut::put);
    fanOut.finish();
  }

  private static CompletableFuture<List<Integer>> readAll(MirrorFanOut<Integer>.Reader reader) {
    return CompletableFuture.supplyAsync(
        () -> Stream.generate(reader::next).takeWhile(Objects::nonNull).toList(),
        Thread::startVirtualThread);
  }
}
