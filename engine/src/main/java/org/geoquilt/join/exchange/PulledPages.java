package org.geoquilt.join.exchange;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.expression.ir.Expr;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.join.probe.ComputedSideIndex;
import org.geoquilt.join.probe.GeometryIndex;
import org.geoquilt.join.probe.SideIndex;
import org.geoquilt.join.probe.SidePages;
import org.geoquilt.operator.Projection;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.operator.memory.BufferedRows;
import org.geoquilt.operator.memory.MemoryReservation;
import org.geoquilt.plan.SpatialExchange;
import org.locationtech.jts.geom.Geometry;

/**
 * Demand paging of a spatial exchange, for one task. It is a search of a tree of three levels: the
 * files' covers come with the plan, and a file's directory and its pages are fetched when a probe
 * first touches them. Pages stay in a least-recently-used cache. Probes come in curve order, so a
 * side of any size is joined in bounded memory, and few pages are fetched twice.
 */
public final class PulledPages implements SidePages {
  /** The rows, their prepared shapes, and the index. */
  private static final int COPIES = 3;

  /** One call fetches pages up to this size, of the heap. */
  private static final long MOST_BYTES_A_CALL = 2 << 20;

  /** The cache may have one part in this many of the query's memory. */
  private static final int CACHE_SHARE = 8;

  /** Compared by identity: two files may well have equal entries. */
  private static final class PageHandle {
    final PageDirectory.Entry entry;

    PageHandle(PageDirectory.Entry entry) {
      this.entry = entry;
    }
  }

  private record OpenFile(
      SpatialExchange exchange, String worker, KeyRanges ranges, CoverIndex<PageHandle> pages) {}

  private final SpatialExchange exchange;
  private final Projection outputs;
  private final TaskContext context;
  private final MemoryReservation memory;
  private final CoverIndex<SpatialExchange.File> kept;

  /** There are several if the file was lost, and its ranges were divided among replicas. */
  private final IdentityHashMap<SpatialExchange.File, List<OpenFile>> opened =
      new IdentityHashMap<>();

  private final SequencedMap<PageHandle, SideIndex> cache = new LinkedHashMap<>(16, 0.75f, true);

  private String lastWholeDigest;
  private Geometry lastWhole;

  /** For a side with these outputs, which read the columns of the exchange's source. */
  public PulledPages(SpatialExchange.Pull pull, List<Expr> outputs, TaskContext context) {
    exchange = pull.exchange();
    this.outputs = new Projection(outputs);
    this.context = context;
    memory = context.memory().reserve("a spatial join");
    kept = new CoverIndex<>(pull.kept(), SpatialExchange.File::cover);
  }

  @Override
  public Iterator<SideIndex> near(Predicate<Box> test, boolean fragmentsSuffice) {
    Section unwanted = fragmentsSuffice ? Section.GIANTS : Section.FRAGMENTS;
    return Iterators.concat(
        Iterators.transform(
            filesNear(test).iterator(),
            file -> {
              List<PageHandle> pages = file.pages.search(test);
              pages.removeIf(page -> page.entry.section() == unwanted);
              return load(file, new ArrayDeque<>(pages));
            }));
  }

  @Override
  public List<Box> boxesNear(Predicate<Box> test) {
    return filesNear(test).stream()
        .flatMap(file -> file.pages.search(test).stream())
        .filter(page -> page.entry.section() != Section.FRAGMENTS)
        .flatMap(page -> page.entry.cover().boxes().stream())
        .toList();
  }

  private List<OpenFile> filesNear(Predicate<Box> test) {
    List<SpatialExchange.File> near = kept.search(test);
    IdentityHashMap<SpatialExchange.File, BatchSource> listings = new IdentityHashMap<>();
    try {
      for (SpatialExchange.File file : near) {
        if (!opened.containsKey(file)) {
          listings.put(
              file,
              ask(file.worker(), file.ranges(), new SpatialExchange.ListPages(file.exchange())));
        }
      }
      listings.forEach((file, listing) -> opened.put(file, open(file.exchange(), listing)));
    } finally {
      listings.values().forEach(BatchSource::close);
    }
    return near.stream().flatMap(file -> opened.get(file).stream()).toList();
  }

  private static List<OpenFile> open(SpatialExchange exchange, BatchSource listing) {
    List<OpenFile> files = new ArrayList<>();
    for (Batch batch = listing.next(); batch != null; batch = listing.next()) {
      for (int row = 0; row < batch.size(); row++) {
        PageDirectory directory = PageDirectory.CODEC.decode((byte[]) batch.column(0).get(row));
        List<PageHandle> pages = directory.pages().stream().map(PageHandle::new).toList();
        files.add(
            new OpenFile(
                exchange,
                directory.worker(),
                directory.ranges(),
                new CoverIndex<>(pages, page -> page.entry.cover())));
      }
    }
    return files;
  }

  private BatchSource ask(String worker, KeyRanges ranges, SpatialExchange.Step step) {
    return SpatialExchangeOperators.ask(context, worker, ranges, step);
  }

  /** The pages, of which only those of one call are held at a time, beside the cache. */
  private Iterator<SideIndex> load(OpenFile file, Deque<PageHandle> pages) {
    return Iterators.concat(
        new AbstractIterator<Iterator<SideIndex>>() {
          @Override
          protected Iterator<SideIndex> computeNext() {
            if (pages.isEmpty()) {
              return endOfData();
            }
            List<SideIndex> loaded = new ArrayList<>();
            List<PageHandle> missing = new ArrayList<>();
            for (long bytes = 0; bytes < MOST_BYTES_A_CALL && !pages.isEmpty(); ) {
              PageHandle page = pages.remove();
              SideIndex cached = cache.get(page);
              if (cached == null) {
                missing.add(page);
              } else {
                loaded.add(cached);
              }
              bytes += page.entry.bytes();
            }
            loaded.addAll(missing.isEmpty() ? List.of() : fetch(file, missing));
            return loaded.iterator();
          }
        });
  }

  private List<SideIndex> fetch(OpenFile file, List<PageHandle> pages) {
    KeyRanges keys =
        pages.stream().map(page -> page.entry.keys()).reduce(KeyRanges.NONE, KeyRanges::union);
    SpatialExchange.Read read = new SpatialExchange.Read(file.exchange, keys);
    makeRoom(pages.stream().mapToLong(page -> COPIES * page.entry.bytes()).sum());
    BufferedRows held = new BufferedRows(read.types());
    try (BatchSource rows = ask(file.worker, file.ranges, read)) {
      held.fill(rows, Long.MAX_VALUE, Long.MAX_VALUE);
    }
    Batch all = held.drain();
    List<SideIndex> indexes = new ArrayList<>();
    for (PageHandle page : pages) {
      indexes.add(
          index(file, page.entry.section(), PageFile.within(all, page.entry.keys()).flat()));
      cache.put(page, indexes.getLast());
    }
    return indexes;
  }

  private void makeRoom(long bytes) {
    long mostBytes = context.memory().limit() / CACHE_SHARE;
    long wanted = memory.bytes() + bytes;
    while (!cache.isEmpty() && (wanted > mostBytes || !memory.tryResize(wanted))) {
      wanted -= COPIES * cache.pollFirstEntry().getKey().entry.bytes();
    }
    memory.resize(wanted);
  }

  private SideIndex index(OpenFile file, Section section, Batch rows) {
    GeometryIndex geometries =
        section == Section.FRAGMENTS
            ? new FragmentRunIndex(exchange, rows, run -> whole(file, run))
            : ComputedSideIndex.index(exchange.operand(), exchange.reach(), rows);
    return new ComputedSideIndex(geometries, outputs.apply(rows));
  }

  /**
   * For the rare pair that its pieces leave open. Its page goes through the cache like any other.
   */
  private Geometry whole(OpenFile file, FragmentRun run) {
    if (run.giant().equals(lastWholeDigest)) {
      return lastWhole;
    }
    long key = Section.GIANTS.key(run.shapeBox());
    Deque<PageHandle> pages = new ArrayDeque<>(file.pages.search(_ -> true));
    pages.removeIf(page -> !page.entry.keys().contains(key));
    GeometryIndex giants = load(file, pages).next().geometries();
    for (int row : giants.search(box -> box.contains(run.shapeBox()))) {
      Geometry shape = (Geometry) giants.geometry(new int[] {row}).get(0);
      if (FragmentRun.digest(shape).equals(run.giant())) {
        lastWholeDigest = run.giant();
        lastWhole = shape;
        return shape;
      }
    }
    throw new IllegalStateException("a giant is not in the file that has its fragments");
  }

  @Override
  public void close() {
    cache.clear();
    memory.close();
  }
}
