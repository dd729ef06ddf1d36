package org.geoquilt.node;

import java.util.Optional;

/**
 * A failure detector for a gateway's own links. It gives two verdicts on a gateway that hears
 * nothing from the catalog, or from the workers:
 *
 * <ul>
 *   <li>It is not ready after a second if the fault seems to be its own, because another gateway is
 *       fit or most are silent too. Otherwise it waits two, since during an election a load
 *       balancer would only move clients between gateways that all wait.
 *   <li>Its clients must leave once another gateway has been fit for five seconds. So a fault of
 *       the whole cluster sends nobody away.
 * </ul>
 *
 * <p>Time is counted in ticks of 250 ms and not by a clock, so a pause of this process is no
 * silence. One answer ends both verdicts. Thread-safe.
 */
final class IsolationDetector {
  static final String WITHOUT_CATALOG = "cut off from the catalog";

  /** By then one probe has been unanswered for a whole tick. */
  private static final int DOUBTFUL_TICKS = 2;

  static final int SILENT_TICKS = 4;
  static final int SHARED_SILENT_TICKS = 8;

  /**
   * After an outage, or the death of its own coordinator, a gateway may find a server 4 s later
   * than the others.
   */
  static final int OUTDONE_TICKS = 20;

  /** After a cut, each link comes back at its own retransmission, and so seconds apart. */
  static final int RECOVERY_TICKS = 20;

  private long now;
  private long catalogHeard;
  private long workerHeard;
  private long lastWithoutWorkers = -RECOVERY_TICKS;
  private long gatewaysHeard = -SILENT_TICKS;
  private long fitGatewayHeard = -SILENT_TICKS;

  /** For how many ticks in a row it was silent while another gateway was fit. */
  private long outdoneTicks;

  synchronized void tick() {
    now++;
    lastWithoutWorkers = hearsNoWorker() ? now : lastWithoutWorkers;
    outdoneTicks =
        silentTicks() >= SILENT_TICKS && isRecent(fitGatewayHeard) ? outdoneTicks + 1 : 0;
  }

  synchronized void catalogAnswered() {
    catalogHeard = now;
  }

  synchronized void workerAnswered() {
    workerHeard = now;
  }

  /** Hears that this gateway and those that answer it are a majority of all. */
  synchronized void mostGatewaysAnswered() {
    gatewaysHeard = now;
  }

  /** Hears that another gateway has just reached a worker and committed to the catalog. */
  synchronized void anotherGatewayWasFit() {
    fitGatewayHeard = now;
  }

  /** Whether it is time to ask the other gateways, so that a verdict can use their answers. */
  synchronized boolean isInDoubt() {
    return silentTicks() >= DOUBTFUL_TICKS;
  }

  synchronized boolean hearsNoWorker() {
    return !isRecent(workerHeard);
  }

  /**
   * Whether it hears no worker, or did not just now. Another node's silence then proves nothing.
   */
  synchronized boolean wasLatelyCutOff() {
    return now - lastWithoutWorkers < RECOVERY_TICKS;
  }

  synchronized Optional<String> whyNotReady() {
    boolean isShared = isRecent(gatewaysHeard) && !isRecent(fitGatewayHeard);
    if (silentTicks() < (isShared ? SHARED_SILENT_TICKS : SILENT_TICKS)) {
      return Optional.empty();
    }
    return Optional.of(isRecent(catalogHeard) ? "cut off from the workers" : WITHOUT_CATALOG);
  }

  synchronized Optional<String> whyClientsMustLeave() {
    return whyNotReady().filter(_ -> outdoneTicks >= OUTDONE_TICKS);
  }

  private long silentTicks() {
    return now - Math.min(catalogHeard, workerHeard);
  }

  private boolean isRecent(long tick) {
    return now - tick < SILENT_TICKS;
  }
}
