package org.geoquilt.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.geoquilt.catalog.Snapshot;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.storage.PartRef;
import org.geoquilt.storage.layer.Change;
import org.geoquilt.storage.layer.ChangeLog;
import org.geoquilt.storage.layer.LayerReport;
import org.geoquilt.storage.store.SegmentDigests;
import org.geoquilt.storage.store.SegmentDigests.Tally;
import org.geoquilt.storage.store.SegmentStore;

/**
 * Voting among replicas: before a worker serves a segment that it adopted from release 0.1, another
 * replica must bear it out wherever one has other rows. Replicas that have merged the part can no
 * longer compare it, so if two have, the worker copies their rows instead. Every worker answers the
 * others' questions.
 */
final class AdoptionVote {
  /** For peers that do not answer at all. One that is still rewriting its files is awaited. */
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration CALL_LIMIT = Duration.ofHours(1);

  /** Asks about a part, which came to a storage with this version. */
  record Question(PartRef part, KeyRanges keys, long storage, long version) {}

  /** The layered keys are those at which the worker's layers have the part's rows. */
  record Answer(boolean ready, List<SegmentDigests.Digest> digests, KeyRanges layered) {}

  private static final RpcMethod.Unary<Question, Answer> DIGESTS =
      new RpcMethod.Unary<>("segment/Digests", Question.class, Answer.class);

  private final Node node;
  private final SegmentDigests digests;
  private volatile boolean ready;
  private volatile Supplier<LayerReport> layers = () -> LayerReport.NONE;
  private long patientSince;

  AdoptionVote(Node node, SegmentDigests digests) {
    this.node = node;
    this.digests = digests;
    node.server().serve(DIGESTS, this::answer);
  }

  /** From now on the directory has no segment of release 0.1 that will still be adopted. */
  void open() {
    ready = true;
  }

  /** From now on the answers also tell what this store's layers hold. */
  void answerFor(SegmentStore store) {
    layers = store.compactor()::report;
  }

  private Answer answer(Question asked) {
    if (!ready) {
      return new Answer(false, List.of(), KeyRanges.NONE);
    }
    // Not on a virtual thread, which would keep its carrier for as long as this computes.
    return CompletableFuture.supplyAsync(
            () ->
                new Answer(
                    true,
                    digests.of(asked.part, asked.keys),
                    layers.get().keysOf(asked.storage, asked.version)),
            Thread.ofPlatform().daemon().name("digests")::start)
        .join();
  }

  /** Sets aside the segments that are outvoted. */
  void hold(Snapshot snapshot) {
    patientSince = System.nanoTime();
    for (ChangeLog log : snapshot.keptLogs().stream().flatMap(ChangeLog::withAttached).toList()) {
      for (Change change : log.changes()) {
        for (PartRef part : change.parts()) {
          digests
              .files(part)
              .forEach(
                  (file, coverage) ->
                      judge(
                          file,
                          new Question(
                              part,
                              coverage.intersection(part.footprint()),
                              log.storage(),
                              change.version()),
                          snapshot));
        }
      }
    }
  }

  private void judge(Path file, Question question, Snapshot snapshot) {
    Set<String> peers = new HashSet<>();
    snapshot.layout().touching(question.keys).forEach(tile -> peers.addAll(tile.replicas()));
    peers.remove(node.name());
    List<KeyRanges> layered = new ArrayList<>();
    Tally tally = tally(file, question, peers, layered);
    if (tally.isOutvoted()) {
      digests.setAside(file);
    } else if (question.keys.minus(tally.confirmed()).intersects(inAtLeastTwo(layered))) {
      digests.quarantine(file);
    }
  }

  private static KeyRanges inAtLeastTwo(List<KeyRanges> all) {
    KeyRanges once = KeyRanges.NONE;
    KeyRanges twice = KeyRanges.NONE;
    for (KeyRanges keys : all) {
      twice = twice.union(once.intersection(keys));
      once = once.union(keys);
    }
    return twice;
  }

  /** Asks the peers, and adds the layered keys of each answer to the list. */
  private Tally tally(Path file, Question question, Set<String> unheard, List<KeyRanges> layered) {
    Tally tally = Tally.NONE;
    while (true) {
      for (String peer : List.copyOf(unheard)) {
        Answer answer = tally.confirmed().contains(question.keys) ? null : ask(peer, question);
        if (answer != null && answer.ready) {
          unheard.remove(peer);
          layered.add(answer.layered);
          tally = digests.count(file, answer.digests, tally);
        } else if (answer != null) {
          patientSince = System.nanoTime();
        }
      }
      if (unheard.isEmpty()
          || tally.confirmed().contains(question.keys)
          || System.nanoTime() - patientSince > PATIENCE.toNanos()) {
        return tally;
      }
      pause(PAUSE);
    }
  }

  /** Null if it fails. The thread keeps stirring, or the start would be taken for stuck. */
  private Answer ask(String peer, Question question) {
    CompletableFuture<Answer> call =
        CompletableFuture.supplyAsync(
            () -> node.client().call(peer, DIGESTS, question, CALL_LIMIT),
            Thread::startVirtualThread);
    while (!call.isDone()) {
      pause(Duration.ofMillis(2));
    }
    return call.state() == Future.State.SUCCESS ? call.resultNow() : null;
  }

  private void pause(Duration time) {
    if (!node.pause(time)) {
      throw new IllegalStateException(node.name() + " was stopped");
    }
  }
}
