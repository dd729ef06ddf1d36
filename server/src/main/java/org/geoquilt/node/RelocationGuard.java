package org.geoquilt.node;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.geoquilt.metadata.CatalogClone;
import org.geoquilt.metadata.CopyHistory;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.metadata.zookeeper.StoreImage;
import org.geoquilt.metadata.zookeeper.ZooKeeperDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copied coordinator from acting for its original. A copy's catalog has the workers'
 * addresses and incarnations and gives out the same part ids, so no worker can tell the two apart.
 * Only the coordinator can, by where it finds itself. It asks this before it serves or votes.
 *
 * @param runsAt whether this coordinator of this cluster answers at an address
 */
record RelocationGuard(
    Node node, Ensemble ensemble, ZooKeeperDirectory disk, Predicate<String> runsAt) {
  private static final Logger LOG = LoggerFactory.getLogger(RelocationGuard.class);

  /**
   * This file is written before a clone is made. It has the location and the original's identity.
   */
  private static final String CLONING_FILE = "cloning";

  /**
   * Throws unless the coordinator may run here, and then records that it does.
   *
   * @param copy nothing if it is damaged
   * @return whether the copy has been edited
   */
  boolean admit(Optional<StoreImage> copy) {
    CoordinatorLocation here =
        new CoordinatorLocation(node.address().toString(), node.options().directory());
    Optional<CoordinatorLocation> recorded = CoordinatorLocation.recordedIn(here.directory());
    boolean empty = copy.map(CopyHistory::of).filter(CopyHistory.NONE::equals).isPresent();
    boolean edited = !empty && admit(copy, recorded, here);
    if (!recorded.equals(Optional.of(here))) {
      node.directory().write(CoordinatorLocation.FILE, here.encode());
    }
    return edited;
  }

  private boolean admit(
      Optional<StoreImage> copy, Optional<CoordinatorLocation> recorded, CoordinatorLocation here) {
    if (node.options().relocation() == Relocation.CLONE) {
      return cloneOnce(copy, here, recorded.filter(here::isSameAs).isPresent());
    }
    if (node.path(CLONING_FILE).toFile().length() > 0) {
      // A later copy of this clone may be made in the same place.
      node.directory().write(CLONING_FILE, new byte[0]);
    }
    // A directory of release 0.2 or earlier has no record, but its catalog has the address.
    CoordinatorLocation last =
        recorded.orElseGet(
            () ->
                new CoordinatorLocation(
                    copy.flatMap(image -> CatalogClone.lastAddress(image, node.name()))
                        .orElse(here.address()),
                    here.directory()));
    boolean elsewhere = !last.isSameAs(here);
    boolean moved = node.options().relocation() == Relocation.MOVE;
    boolean allMoved = elsewhere && copy.filter(this::haveAllMoved).isPresent();
    if (allMoved && !moved && recorded.isEmpty()) {
      // An upgrade that comes with new addresses needs no option, as it needed none before.
      forgetAddresses(copy.get());
      return true;
    }
    checkState(
        !elsewhere || moved,
        "%s last ran in %s, and is now in %s. If the cluster has moved and will never run there"
            + " again, start it once with --move. If this is a copy, start all its nodes once with"
            + " --clone",
        node.name(),
        last,
        here);
    checkState(
        !runsAt.test(last.address()),
        "%s is still running at %s, so this directory is a copy. Stop that one for good, or give"
            + " the copy addresses of its own and start all its nodes once with --clone",
        node.name(),
        last.address());
    checkState(
        !elsewhere || allMoved || 2 * copy.map(this::countMoved).orElse(0L) <= ensemble.size(),
        "most coordinators have new addresses, but not all. They could form a second cluster with"
            + " the same workers, so --move them one at a time, or all at once. For that, give those that stay another port, and --move too");
    if (allMoved) {
      forgetAddresses(copy.get());
    }
    return allMoved;
  }

  /**
   * Keeps the new ensemble from calling members that have not joined it. Those still follow the old
   * one, and so could not notice that this copy of the catalog is out of date.
   */
  private void forgetAddresses(StoreImage copy) {
    LOG.warn("the coordinators have new addresses, so those of all members are forgotten");
    disk.rewrite(CatalogClone.forgettingAddresses(copy));
  }

  /** If so, this coordinator cannot join the original's ensemble. */
  private boolean haveAllMoved(StoreImage copy) {
    return countMoved(copy) == ensemble.size();
  }

  private long countMoved(StoreImage copy) {
    return IntStream.rangeClosed(1, ensemble.size())
        .filter(
            number ->
                !CatalogClone.lastAddress(copy, Coordinator.name(number))
                    .equals(Optional.of(ensemble.address(number).toString())))
        .count();
  }

  /** The option may be left on, or be given again after a start that failed. */
  private boolean cloneOnce(Optional<StoreImage> copy, CoordinatorLocation here, boolean atHome) {
    if (atHome) {
      checkState(
          copy.map(CatalogClone::isClone).orElse(true),
          "%s is where it last ran, so this is the original. Give --clone only to a copy, which"
              + " must have another directory or address",
          node.name());
      return false;
    }
    checkState(
        copy.isPresent(),
        "the catalog in %s is damaged and cannot be cloned. Copy it again, or empty this directory"
            + " if another coordinator of the clone has a whole one",
        disk.directory());
    String identity = CopyHistory.of(copy.get()).cluster();
    if (wasClonedAt(here, identity)) {
      return false;
    }
    node.directory().write(CLONING_FILE, (here + "\n" + identity).getBytes(UTF_8));
    disk.rewrite(CatalogClone.edit(copy.get(), ensemble));
    LOG.warn("this copy of the catalog is now that of a clone, which knows no member's address");
    return true;
  }

  /** Whether an earlier start has made the clone, but crashed before it recorded its location. */
  private boolean wasClonedAt(CoordinatorLocation here, String identity) {
    try {
      String begun = Files.readString(node.path(CLONING_FILE));
      return begun.startsWith(here + "\n") && !begun.equals(here + "\n" + identity);
    } catch (IOException _) {
      return false;
    }
  }
}
