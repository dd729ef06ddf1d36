package org.geoquilt.cli.local;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.geoquilt.node.Coordinator;
import org.geoquilt.node.CoordinatorLocation;
import org.geoquilt.node.Relocation;

/**
 * Tells whether a local cluster's directory is where its coordinators last ran. A copy has the
 * ports and the secrets of its original, so any command that trusted it would act on the original.
 */
final class ClusterRelocation {
  private final Path directory;
  private final ClusterTopology shape;

  /** The locations of the coordinators that last ran somewhere else. */
  private final List<CoordinatorLocation> former = new ArrayList<>();

  private boolean atHome;

  ClusterRelocation(Path directory, ClusterTopology shape) {
    this.directory = directory;
    this.shape = shape;
    for (int number = 1; number <= shape.ensemble().size(); number++) {
      CoordinatorLocation here =
          new CoordinatorLocation(
              shape.ensemble().address(number).toString(),
              directory.resolve(Coordinator.name(number)));
      Optional<CoordinatorLocation> recorded = CoordinatorLocation.recordedIn(here.directory());
      atHome |= recorded.filter(here::isSameAs).isPresent();
      recorded.filter(last -> !here.isSameAs(last)).ifPresent(former::add);
    }
  }

  /** Whether any coordinator has last run here. If so, one that has not refuses by itself. */
  boolean isAtHome() {
    return atHome;
  }

  /** Throws if the cluster is known to have last run somewhere else. */
  void requireNotDisplaced() {
    if (!atHome && !former.isEmpty()) {
      throw new IllegalStateException(
          ("the cluster in %s was copied or moved, or its ports were changed: a coordinator last ran"
                  + " in %s. If it will never run there again, start it with `up --move`. If this"
                  + " is a copy, start it with `up --clone --port P`")
              .formatted(directory, former.getFirst()));
    }
  }

  /** Throws unless {@code up} may go on with what the operator has said. */
  void admit(Relocation relocation) throws IOException {
    switch (relocation) {
      case NONE -> requireNotDisplaced();
      case MOVE -> {
        for (CoordinatorLocation last : former) {
          Path old = last.directory().getParent();
          checkState(
              old == null || !stillRunsIn(old),
              "the cluster is still running in %s. Stop it with `down --dir %s` to move it, or start"
                  + " this copy with `up --clone --port P`",
              old,
              old);
        }
      }
      case CLONE -> {}
    }
  }

  /** Another cluster may have been made in the place that this one has left. */
  private boolean stillRunsIn(Path old) throws IOException {
    return !new NodeProcesses(old).running().isEmpty()
        && !new ClusterKeys(directory).differFrom(new ClusterKeys(old));
  }

  /**
   * For a stopped cluster that has data and may be a copy. If its original has the coordinators'
   * ports, its other nodes would join the original.
   */
  void requireOwnPorts(IntPredicate free) {
    if (!atHome && Files.exists(directory.resolve(Coordinator.name(1)))) {
      for (HostAndPort address : shape.ensemble().addresses()) {
        checkState(
            free.test(address.getPort()),
            "port %s is taken. If %s is a copy of a running cluster, start it with"
                + " `up --clone --port P`",
            address.getPort(),
            directory);
      }
    }
  }
}
