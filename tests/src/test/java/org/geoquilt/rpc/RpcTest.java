package org.geoquilt.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.geoquilt.node.TestCluster.await;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.error.SqlException;
import org.geoquilt.error.SqlState;
import org.geoquilt.node.FreePorts;
import org.geoquilt.node.TcpProxy;
import org.geoquilt.rpc.HasAttachments.Attachment;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RpcTest {
  private record Count(int value) {}

  private record Block(byte[] bytes) {}

  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Block BLOCK = new Block(new byte[100_000]);
  private static final RpcMethod.Unary<Count, Count> NEXT =
      new RpcMethod.Unary<>("test/Next", Count.class, Count.class);
  private static final RpcMethod.ServerStreaming<Count, Block> DOWNLOAD =
      new RpcMethod.ServerStreaming<>("test/Download", Count.class, Block.class);
  private static final RpcMethod.ClientStreaming<Block, Count> UPLOAD =
      new RpcMethod.ClientStreaming<>("test/Upload", Block.class, Count.class);

  private final InetSocketAddress address = FreePorts.onLoopback(FreePorts.take(1));
  private final RpcClient client =
      new RpcClient(_ -> Optional.of("127.0.0.1:" + address.getPort()), Optional.empty());
  private RpcServer server = new RpcServer("peer", address, Optional.empty());

  @AfterEach
  void close() {
    client.close();
    server.close();
  }

  private Count next(String peer) {
    return client.call(peer, NEXT, new Count(1), LONG);
  }

  private record WiderCount(long value, long more) {}

  @Test
  void aPeerWhoseAnswerHasAnotherShapeIsRefusedBeforeItsHandlerRuns() {
    server.serve(
        new RpcMethod.Unary<>(NEXT.name(), Count.class, WiderCount.class),
        _ -> {
          throw new AssertionError("it ran");
        });
    assertThatThrownBy(() -> next("peer"))
        .isInstanceOf(RpcException.class)
        .hasMessageContaining("peer runs another release");
  }

  @Test
  void testHandlerOnTheEventLoopNeedsNoCarrier() {
    server.serveOnEventLoop(
        NEXT,
        count -> {
          if (count.value() == 0) {
            throw new SqlException(SqlState.DISK_FULL, "full");
          }
          return new Count(Thread.currentThread().isVirtual() ? -1 : count.value() + 1);
        });

    assertThatThrownBy(() -> client.call("peer", NEXT, new Count(0), LONG)).hasMessage("full");
    assertThat(next("peer")).isEqualTo(new Count(2));
  }

  @Test
  void anErrorCrossesIntactAfterTheAnswersBeforeIt() {
    server.serve(
        DOWNLOAD,
        (_, call) -> {
          call.send(BLOCK);
          throw new SqlException(SqlState.DISK_FULL, "full", "Free some.", null);
        });
    try (OutgoingCall<Count, Block> call = client.open("peer", DOWNLOAD, new Count(0))) {
      assertThat(call.next().bytes()).hasSameSizeAs(BLOCK.bytes);
      assertThatThrownBy(call::next)
          .isInstanceOfSatisfying(
              SqlException.class,
              error -> {
                assertThat(error.state()).isEqualTo(SqlState.DISK_FULL);
                assertThat(error).hasMessage("full");
                assertThat(error.hint()).isEqualTo("Free some.");
              });
    }
  }

  @Test
  void messagesOfAnySizeCrossInChunks() {
    var echo = new RpcMethod.ServerStreaming<>("test/Echo", Block.class, Block.class);
    server.serveDetached(
        echo,
        (block, call) ->
            Thread.startVirtualThread(
                () -> {
                  call.send(block);
                  call.finish(block);
                }));
    server.serve(UPLOAD, call -> new Count(call.next().bytes.length + call.next().bytes.length));
    // One of these is encoded as exactly a window.
    for (int size : new int[] {-5, -4, -3, -2, -1, 0, 13 * WireFormat.WINDOW_BYTES}) {
      byte[] bytes = new byte[WireFormat.WINDOW_BYTES + size];
      new Random(size).nextBytes(bytes);
      try (OutgoingCall<Block, Block> call = client.open("peer", echo, new Block(bytes));
          OutgoingCall<Block, Count> upload = client.open("peer", UPLOAD)) {
        assertThat(Arrays.mismatch(call.next().bytes, bytes)).isEqualTo(-1);
        assertThat(Arrays.mismatch(call.next().bytes, bytes)).isEqualTo(-1);
        assertThat(call.next()).isNull();
        upload.send(new Block(bytes));
        upload.send(BLOCK);
        assertThat(upload.finish().value).isEqualTo(bytes.length + BLOCK.bytes.length);
      }
    }
  }

  @Test
  void aCallThatIsGivenUpFailsThoughAllOfItHadArrived() {
    server.serve(DOWNLOAD, (_, call) -> call.send(BLOCK));
    Semaphore arrivals = new Semaphore(0);
    try (OutgoingCall<Count, Block> call =
        client.open("peer", DOWNLOAD, new Count(0), _ -> arrivals.release())) {
      arrivals.acquireUninterruptibly(2);
      while (UnreadCalls.OF_PROCESS.bytes() > 0) {
        UnreadCalls.OF_PROCESS.giveUpOldest();
      }
      assertThatThrownBy(call::next).hasMessageContaining("network buffers are full");
    }
  }

  @Test
  void aSlowReaderHoldsTheHandlerBackAndLosesNothing() {
    AtomicInteger sent = new AtomicInteger();
    server.serve(
        DOWNLOAD,
        (count, call) -> {
          for (; sent.get() < count.value; sent.incrementAndGet()) {
            call.send(BLOCK);
          }
        });
    Semaphore arrivals = new Semaphore(0);
    try (OutgoingCall<Count, Block> call =
        client.open("peer", DOWNLOAD, new Count(500), _ -> arrivals.release())) {
      for (int read = 0; read < 500; read++) {
        arrivals.acquireUninterruptibly();
        assertThat(sent.get() - read).isLessThan(30);
        assertThat(call.next()).isNotNull();
      }
      arrivals.acquireUninterruptibly();
      assertThat(call.next()).isNull();
      assertThat(call.bytesReceived()).isBetween(50_000_000L, 50_010_000L);
    }
  }

  @Test
  void testUnreadCallsHoldUpNoOther() {
    server.serve(NEXT, count -> new Count(count.value + 1));
    server.serve(
        DOWNLOAD, (count, call) -> IntStream.range(0, count.value).forEach(_ -> call.send(BLOCK)));
    List<OutgoingCall<Count, Block>> unread =
        Stream.generate(() -> client.open("peer", DOWNLOAD, new Count(100))).limit(40).toList();
    await(() -> unread.stream().allMatch(OutgoingCall::isFull));
    assertThat(next("peer")).isEqualTo(new Count(2));
    assertThat(Stream.generate(unread.getLast()::next).takeWhile(Objects::nonNull).count())
        .isEqualTo(100);
    assertThat(unread.getFirst().bytesReceived()).isLessThanOrEqualTo(2L * WireFormat.WINDOW_BYTES);
    unread.forEach(OutgoingCall::close);
  }

  @Test
  void testInterleavedCallsKeepTheirOwnBytes() throws Exception {
    var echo = new RpcMethod.ServerStreaming<>("test/Echo", Block.class, Block.class);
    server.serve(echo, (block, call) -> IntStream.range(0, 3).forEach(_ -> call.send(block)));
    List<Callable<Void>> callers = new ArrayList<>();
    for (int seed = 0; seed < 600; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      callers.add(
          () -> {
            byte[] bytes = new byte[random.nextInt(1 << random.nextInt(21))];
            random.nextBytes(bytes);
            try (OutgoingCall<Block, Block> call = client.open("peer", echo, new Block(bytes))) {
              // Most callers hang up before the last answer.
              for (int left = random.nextInt(4); left > 0; left--) {
                assertThat(Arrays.mismatch(call.next().bytes, bytes)).isEqualTo(-1);
              }
            }
            return null;
          });
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(16)) {
      for (Future<Void> caller : threads.invokeAll(callers)) {
        caller.get();
      }
    }
  }

  private record Letter(byte[] enclosure) implements HasAttachments<Letter> {
    @Override
    public List<Attachment> attachments() {
      return List.of(new Attachment(1, enclosure));
    }

    @Override
    public Letter withAttachments(List<byte[]> blocks) {
      return new Letter(blocks.getFirst());
    }
  }

  @Test
  void testAttachmentsSurviveCancelledAndRefusedCallsAndRestarts() {
    var echo = new RpcMethod.ServerStreaming<>("test/Echo", Letter.class, Block.class);
    var unknown = new RpcMethod.ServerStreaming<>("test/Unknown", Letter.class, Block.class);
    Random random = new Random(1);
    byte[] bytes = new byte[5000];
    Supplier<Letter> edited =
        () -> {
          bytes[random.nextInt(bytes.length)]++;
          return new Letter(bytes.clone());
        };
    for (int round = 0; round < 200; round++) {
      if (round % 100 == 0) {
        server.close();
        assertThatThrownBy(() -> next("peer")).isInstanceOf(RpcException.class);
        server = new RpcServer("peer", address, Optional.empty());
        server.serve(echo, (letter, call) -> call.send(new Block(letter.enclosure)));
      }
      client.open("peer", echo, edited.get()).close();
      try (var _ = client.open("peer", unknown, edited.get());
          OutgoingCall<Letter, Block> call = client.open("peer", echo, edited.get())) {
        assertThat(Arrays.mismatch(call.next().bytes, bytes)).isEqualTo(-1);
        assertThat(call.bytesSent()).isLessThan(100);
      }
    }
  }

  @Test
  void testStoppingServerAnswersTheCallsThatItHas() throws InterruptedException {
    CompletableFuture<Void> refusedAnother = new CompletableFuture<>();
    server.serve(NEXT, count -> count);
    server.serve(
        DOWNLOAD,
        (_, call) -> {
          call.acknowledge();
          refusedAnother.join();
          call.send(BLOCK);
        });
    try (OutgoingCall<Count, Block> call = client.open("peer", DOWNLOAD, new Count(0))) {
      await(call::wasAcknowledged);
      Thread stopping = Thread.ofPlatform().start(() -> server.finish(LONG));
      await(() -> catchThrowable(() -> next("peer")) instanceof RpcException);
      refusedAnother.complete(null);
      assertThat(call.next()).isNotNull();
      assertThat(call.next()).isNull();
      stopping.join();
    }
  }

  @Test
  void anUploadIsAnsweredOnlyIfItWasFinished() {
    CompletableFuture<Throwable> abandoned = new CompletableFuture<>();
    AtomicInteger received = new AtomicInteger();
    server.serve(
        UPLOAD,
        call -> {
          try {
            while (call.next() != null) {
              received.incrementAndGet();
            }
            return new Count(received.get());
          } catch (RpcException e) {
            abandoned.complete(e);
            throw e;
          }
        });
    try (OutgoingCall<Block, Count> call = client.open("peer", UPLOAD)) {
      for (int i = 0; i < 100; i++) {
        call.send(BLOCK);
      }
      assertThat(call.finish()).isEqualTo(new Count(100));
    }
    try (OutgoingCall<Block, Count> call = client.open("peer", UPLOAD)) {
      call.send(BLOCK);
      await(() -> received.get() == 101);
    }
    assertThat(abandoned.join()).hasMessageContaining("cancelled");
  }

  @Test
  void aStreamThatItsServerCutsShortDoesNotLookComplete() {
    CompletableFuture<Void> cancelled = new CompletableFuture<>();
    server.serve(
        DOWNLOAD,
        (_, call) -> {
          call.onCancel(() -> cancelled.complete(null));
          call.send(BLOCK);
          cancelled.join();
        });
    try (OutgoingCall<Count, Block> call = client.open("peer", DOWNLOAD, new Count(0))) {
      assertThat(call.next()).isNotNull();
      server.close();
      assertThatThrownBy(call::next).isInstanceOf(RpcException.class);
      cancelled.join();
    }
  }

  @Test
  void aCallEndsAtItsDeadline() {
    CompletableFuture<Count> never = new CompletableFuture<>();
    server.serve(NEXT, _ -> never.join());

    assertThatThrownBy(() -> client.call("peer", NEXT, new Count(1), Duration.ofMillis(50)))
        .hasMessageContaining("no answer within 50 ms");
    never.complete(new Count(0));
  }

  @Test
  void testSilentConnectionIsReplaced() throws IOException {
    server.serve(NEXT, count -> new Count(count.value + 1));
    try (TcpProxy proxy = new TcpProxy(HostAndPort.fromParts("127.0.0.1", address.getPort()));
        RpcClient far =
            new RpcClient(_ -> Optional.of(proxy.address().toString()), Optional.empty())) {
      assertThat(far.call("peer", NEXT, new Count(1), LONG).value).isEqualTo(2);
      proxy.stallConnections();
      far.replaceConnectionsSilentFor(LONG);
      Duration brief = Duration.ofMillis(50);
      assertThatThrownBy(() -> far.call("peer", NEXT, new Count(1), brief))
          .hasMessageContaining("no answer within");

      far.replaceConnectionsSilentFor(brief);
      // The event loop ends this call after it has seen to the replacement.
      Map<String, Count> _ = far.callAll(Set.of("peer"), NEXT, new Count(1), brief);

      assertThat(far.call("peer", NEXT, new Count(2), LONG).value).isEqualTo(3);
    }
  }

  @Test
  void aNodeRefusesCallsMeantForAnother() {
    server.serve(NEXT, count -> new Count(count.value + 1));

    assertThat(next("peer")).isEqualTo(new Count(2));
    assertThatThrownBy(() -> next("stranger")).hasMessageContaining("this is peer");
  }

  @Test
  void theFirstCallAfterARestartSucceeds() {
    server.close();
    for (int i = 0; i < 5; i++) {
      assertThatThrownBy(() -> next("peer")).isInstanceOf(RpcException.class);
    }
    server = new RpcServer("peer", address, Optional.empty());
    server.serve(NEXT, count -> new Count(count.value + 1));

    assertThat(next("peer")).isEqualTo(new Count(2));
  }

  @Test
  void theFirstCallAfterARestartSucceedsThoughTheDyingPeerResetItsConnections() throws Exception {
    server.close();
    Thread resetter;
    try (ServerSocket dying = new ServerSocket(address.getPort(), 0, address.getAddress())) {
      resetter = Thread.ofPlatform().start(() -> resetEveryConnection(dying));
      assertThatThrownBy(() -> next("peer")).hasMessageContaining("Connection reset");
      // Time for a channel that tries again by itself to be reset again, and to back off.
      Thread.sleep(300);
    }
    resetter.join();
    server = new RpcServer("peer", address, Optional.empty());
    server.serve(NEXT, count -> new Count(count.value + 1));

    assertThat(next("peer")).isEqualTo(new Count(2));
  }

  private static void resetEveryConnection(ServerSocket listener) {
    while (true) {
      try (Socket connection = listener.accept()) {
        connection.setSoLinger(true, 0);
        // Once the client has sent its preface, and waits for ours.
        connection.getInputStream().read();
        Thread.sleep(100);
      } catch (IOException | InterruptedException _) {
        return;
      }
    }
  }
}
