package org.geoquilt.cluster.controller;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.geoquilt.cluster.simulation.Timeline;
import org.geoquilt.cluster.simulation.World;
import org.geoquilt.error.SqlException;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.lease.Lease;
import org.geoquilt.tiling.sampling.Sample;

/**
 * A coordinator that runs the real {@link Reconciler}, {@link Repairer} and {@link LogTrimmer}.
 * While the faults last it also has the real {@link TileMover} go to layouts drawn at random.
 */
public final class SimulatedController {
  private static final long TICK = 700;
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(10);

  private final String name;
  private final World world;
  private final Timeline time;
  private final Catalog catalog;

  /** Its own connection, since a catalog's locks must not be waited for in simulated time. */
  private final Catalog trimmerCatalog;

  private final Catalog repairerCatalog;

  /** Shared by its threads, which in a real controller have one fan-out. */
  private final CopyFailures failures = new CopyFailures();

  private boolean leading;

  /** Calls the workers one by one. Some calls are lost, and some arrive after it has given up. */
  private final class SimulatedFanOut extends WorkerFanOut {
    SimulatedFanOut(Catalog catalog) {
      super(catalog.members(), world);
    }

    /** A simulated worker derives nothing. */
    @Override
    void warmUp(Map<String, KeyRanges> keysAfter, CopyRate rate, Runnable meanwhile) {}

    @Override
    CopyFailures failures() {
      return failures;
    }

    @Override
    <T> Map<String, T> each(
        Collection<String> workers, Duration limit, Function<String, T> call, Runnable meanwhile) {
      List<String> order = new ArrayList<>(new TreeSet<>(workers));
      Collections.shuffle(order, world.random());
      Map<String, T> results = new TreeMap<>();
      List<T> unheard = new ArrayList<>();
      for (String worker : order) {
        if (world.loses()) {
          time.after(
              world.random().nextLong(4000), () -> attempt(() -> unheard.add(call.apply(worker))));
        } else {
          attempt(() -> results.put(worker, call.apply(worker)));
          time.sleep(world.latency());
        }
        meanwhile.run();
      }
      return results;
    }
  }

  public SimulatedController(String name, World world) {
    this.name = name;
    this.world = world;
    time = world.time();
    catalog = world.newCatalog();
    trimmerCatalog = world.newCatalog();
    repairerCatalog = world.newCatalog();
  }

  /** Stands for election, and leads when it wins, until the run ends. */
  public void control() {
    while (true) {
      attempt(catalog::maintain);
      attempt(() -> catalog.tryLead(name).ifPresent(this::lead));
      tick();
    }
  }

  private void lead(Lease lease) {
    WorkerFanOut fanOut = new SimulatedFanOut(catalog);
    try (Lease term = lease) {
      leading = true;
      FailureDetector detector =
          new FailureDetector(catalog.members(), fanOut, GRACE_PERIOD, time::nanos);
      Reconciler reconciler =
          new Reconciler(
              catalog,
              term,
              fanOut,
              (_, _) -> Sample.NONE,
              detector,
              () -> 0,
              Runnable::run,
              time::nanos);
      TileMover mover = reconciler.mover();
      while (term.isHeld()) {
        attempt(reconciler::step);
        if (world.isStormy() && world.random().nextBoolean()) {
          attempt(() -> mover.move(world.shuffled(catalog.latest().layout()), CopyRate.UNLIMITED));
        }
        tick();
      }
    } finally {
      leading = false;
    }
  }

  /** Orders checkpoints and trims the log whenever it thinks that it leads, until the run ends. */
  public void compact() {
    // A fast clock, so that the log is trimmed while loads are still under way.
    LongSupplier hurried = () -> 4 * time.nanos();
    LogTrimmer trimmer =
        new LogTrimmer(
            trimmerCatalog,
            new SimulatedFanOut(trimmerCatalog),
            Runnable::run,
            hurried,
            world.random().nextInt(4),
            world.random().nextInt(4));
    while (true) {
      attempt(trimmerCatalog::maintain);
      if (leading) {
        attempt(trimmer::step);
      }
      tick();
    }
  }

  /** Repairs and trims whenever it thinks that it leads, until the run ends. */
  public void repair() {
    Repairer repairer =
        new Repairer(
            repairerCatalog, new SimulatedFanOut(repairerCatalog), Runnable::run, time::nanos);
    while (true) {
      if (leading) {
        attempt(repairer::step);
        attempt(repairerCatalog::trim);
      }
      tick();
    }
  }

  private void tick() {
    time.sleep(world.random().nextLong(1, 2 * TICK));
  }

  private static void attempt(Runnable job) {
    try {
      job.run();
    } catch (SqlException _) {
      // Whatever fails is looked at afresh on the next turn.
    }
  }
}
