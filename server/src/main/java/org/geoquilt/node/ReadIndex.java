package org.geoquilt.node;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.geoquilt.error.SqlException;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.metadata.zookeeper.Leadership;
import org.geoquilt.rpc.EmptyMessage;
import org.geoquilt.rpc.RpcException;
import org.geoquilt.rpc.RpcMethod;

/**
 * Raft's read index, for ZooKeeper: finds a position in the catalog's log that no commit so far has
 * passed, without a write and without relying on clocks.
 *
 * <p>The leader gives the last transaction that it has committed, or the last version that it has
 * proposed if that is later. A deposed leader may not know that it is, so a majority must confirm
 * its epoch. Any later leader needs one of those servers, and so had committed nothing when they
 * were asked.
 */
final class ReadIndex {

  /** After this long a write is the quicker way, and other coordinators are chosen. */
  private static final Duration ANSWER_LIMIT = Duration.ofMillis(300);

  private static final Duration CHOICE_PAUSE = Duration.ofSeconds(1);

  /**
   * One coordinator's answer.
   *
   * @param epoch 0 unless it leads or follows a quorum
   * @param index 0 unless it leads
   */
  record Standing(int number, int ensembleSize, long epoch, long index) {
    boolean leads() {
      return epoch > 0 && index >>> Integer.SIZE == epoch;
    }
  }

  private static final RpcMethod.Unary<EmptyMessage, Standing> ASK =
      new RpcMethod.Unary<>("catalog/ReadIndex", EmptyMessage.class, Standing.class);

  private final Supplier<List<String>> coordinators;
  private final Function<String, Optional<Standing>> ask;

  /** The leader first, then just enough followers for a majority; or none. */
  private volatile List<String> chosen = List.of();

  ReadIndex(Supplier<List<String>> coordinators, Function<String, Optional<Standing>> ask) {
    this.coordinators = coordinators;
    this.ask = ask;
  }

  /**
   * Lets a coordinator answer. Every statement waits for that, so it must not queue behind the
   * controller's surveys, which decode each worker's answer on a virtual thread.
   */
  static void serve(Node node, QuorumRejoin own, int number, int ensembleSize) {
    node.server()
        .serveOnEventLoop(
            ASK,
            _ -> {
              // In this order: epochs only grow, so it had accepted no later one while in a quorum.
              long epoch =
                  own.isInQuorum() ? own.read(copy -> copy.position().epoch()).orElse(0L) : 0;
              long index = own.leadership().map(Leadership::readIndex).orElse(0L);
              return new Standing(number, ensembleSize, epoch, index);
            });
  }

  /** For a gateway, which from now on keeps a majority of the coordinators chosen. */
  static ReadIndex start(Node node) {
    ReadIndex index =
        new ReadIndex(
            () ->
                node.catalog().members().all().stream()
                    .filter(member -> member.up() && member.role() == Member.Role.COORDINATOR)
                    .map(Member::name)
                    .toList(),
            name -> {
              try {
                return Optional.of(node.client().call(name, ASK, new EmptyMessage(), ANSWER_LIMIT));
              } catch (RpcException | SqlException _) {
                return Optional.empty();
              }
            });
    node.repeat("choose coordinators to read by", CHOICE_PAUSE, index::chooseIfNeeded);
    return index;
  }

  /** Asks all coordinators. It runs in the background, so no statement waits for a silent one. */
  void chooseIfNeeded() {
    if (chosen.isEmpty()) {
      chosen = majorityAmong(answersOf(coordinators.get()));
    }
  }

  /** A position at or after every commit that ended before this call, if that can be proved. */
  OptionalLong read() {
    List<String> asked = chosen;
    if (asked.isEmpty()) {
      return OptionalLong.empty();
    }
    Map<String, Standing> answers = answersOf(asked);
    List<String> majority = majorityAmong(answers);
    chosen = majority;
    return majority.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(answers.get(majority.getFirst()).index);
  }

  /** They are asked at once. Each answer counts if it is later than the start of the read. */
  private Map<String, Standing> answersOf(List<String> names) {
    Map<String, Standing> answers = new ConcurrentHashMap<>();
    // An outdated address could lead to another coordinator, which must not count twice.
    Consumer<String> note =
        name ->
            ask.apply(name)
                .filter(answer -> Coordinator.name(answer.number).equals(name))
                .ifPresent(answer -> answers.put(name, answer));
    try (ExecutorService others = Executors.newVirtualThreadPerTaskExecutor()) {
      names.stream().skip(1).forEach(name -> others.execute(() -> note.accept(name)));
      names.stream().limit(1).forEach(note);
    }
    return answers;
  }

  private static List<String> majorityAmong(Map<String, Standing> answers) {
    Optional<Standing> leader =
        answers.values().stream()
            .filter(Standing::leads)
            .max(Comparator.comparingLong(Standing::epoch));
    if (leader.isEmpty()) {
      return List.of();
    }
    int needed = leader.get().ensembleSize / 2 + 1;
    List<String> agreeing =
        answers.keySet().stream()
            .filter(name -> answers.get(name).epoch == leader.get().epoch)
            .sorted(Comparator.comparing(name -> !answers.get(name).leads()))
            .limit(needed)
            .toList();
    return agreeing.size() == needed ? agreeing : List.of();
  }
}
