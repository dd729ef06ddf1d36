package org.geoquilt.join.remote;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.RowNumbers;
import org.geoquilt.data.vector.Vector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.SpatialForm;
import org.geoquilt.join.probe.BatchIndex;
import org.geoquilt.join.probe.Matches;
import org.geoquilt.join.probe.ShapeSearch;
import org.geoquilt.join.probe.ShapeSearch.Scope;
import org.geoquilt.join.probe.ShapeSearch.Witnessed;
import org.geoquilt.operator.hashjoin.CandidatePairs;
import org.geoquilt.plan.JoinEdge;
import org.geoquilt.plan.JoinSide;
import org.geoquilt.plan.RemoteProbe;
import org.geoquilt.scan.StoredColumn;

/**
 * Remote probes, as in a distributed index nested-loop join. They complete a {@link ShapeSearch}:
 * the probes that reach beyond its region go to the workers that hold those keys, and one report is
 * kept of each pair that several of them witness.
 */
public final class RemoteProber {
  /** Stands for this task among the witnesses; the others go by a key. */
  private static final long HERE = -1;

  private static final int FIRST_WAVE = 4;

  /** Keys that one worker can answer for, and the probes that reach them. */
  private record Share(KeyRanges ranges, int[] probes) {}

  private final Deque<Share> shares = new ArrayDeque<>();
  private final JoinEdge edge;
  private final RemoteTasks tasks;
  private final ShapeSearch search;
  private final BatchIndex probes;
  private final Box extent;
  private final ProbeReach reach;

  /** For each pair with a giant, the one witness whose report counts. */
  private final Map<Witnessed, Long> witnesses = new HashMap<>();

  public RemoteProber(JoinEdge edge, ShapeSearch search, RemoteTasks tasks) {
    this.edge = edge;
    this.tasks = tasks;
    this.search = search;
    extent = search.source.extent();
    probes = search.probes;
    reach = new ProbeReach(probes, extent, tasks.cache());
  }

  /** All the pairs of the search's probes, from here and from elsewhere. */
  public Iterator<CandidatePairs> pairs() {
    Iterator<CandidatePairs> here =
        Iterators.concat(Iterators.transform(search.find(), this::noteWitnessed));
    if (!search.source.firstMatchSuffices()) {
      findShares();
      return Iterators.concat(here, ask(shares.size()));
    }
    return Iterators.concat(here, Iterators.concat(new Waves()));
  }

  /**
   * For probes that need one match. Most find it here, and then nobody is asked. A giant that does
   * not mostly finds it on the first few of its many workers, so they are asked in growing waves.
   */
  private final class Waves extends AbstractIterator<Iterator<CandidatePairs>> {
    private int size;

    @Override
    protected Iterator<CandidatePairs> computeNext() {
      size = size == 0 ? Math.max(FIRST_WAVE, findShares()) : size * FIRST_WAVE;
      return shares.isEmpty() ? endOfData() : ask(size);
    }
  }

  private Iterator<CandidatePairs> noteWitnessed(Matches found) {
    for (int pair = 0; pair < found.rows().length; pair++) {
      int probe = found.probes()[pair];
      int row = found.rows()[pair];
      if (search.isWitnessed(found.side(), probe, row)) {
        witnesses.put(new Witnessed(probe, found.side().scan().segment.rowId(row)), HERE);
      }
    }
    return found.expand();
  }

  /**
   * Divides what lies beyond the region, and returns how many shares, put first, are not only for
   * giants.
   */
  private int findShares() {
    int[] crossing = reachingBeyond(search.region);
    return crossing.length == 0 ? 0 : addShares(crossing, search.region);
  }

  private int[] reachingBeyond(KeyRanges keys) {
    return Arrays.stream(probes.search(box -> !keys.contains(box.intersection(extent))))
        .filter(probe -> !search.isSettled(probe) && !reach.isGiantWithin(probe, keys))
        .toArray();
  }

  private int addShares(int[] reaching, KeyRanges here) {
    KeyRanges beyond = reach.of(reaching).minus(here);
    if (beyond.isEmpty()) {
      return 0;
    }
    requestCopies(reaching, here);
    int first = 0;
    for (KeyRanges ranges : tasks.divide(beyond)) {
      int[] there = Arrays.stream(reaching).filter(probe -> reach.meets(probe, ranges)).toArray();
      if (Arrays.stream(there).allMatch(probe -> probes.form(probe) == SpatialForm.GIANT)) {
        shares.addLast(new Share(ranges, there));
      } else {
        shares.addFirst(new Share(ranges, there));
        first++;
      }
    }
    return first;
  }

  /** Starts the tasks for so many shares at once; their responses are read later. */
  private Iterator<CandidatePairs> ask(int count) {
    List<Iterator<CandidatePairs>> responses = new ArrayList<>();
    for (int asked = 0; asked < count && !shares.isEmpty(); asked++) {
      Share share = shares.remove();
      int[] open = Arrays.stream(share.probes).filter(probe -> !search.isSettled(probe)).toArray();
      int[] named = Arrays.stream(open).filter(this::canBeNamed).toArray();
      int[] inline = Arrays.stream(open).filter(probe -> !canBeNamed(probe)).toArray();
      if (named.length > 0) {
        responses.add(new Response(named, tasks.send(share.ranges, byName(named))));
      }
      if (inline.length > 0) {
        responses.add(new Response(inline, tasks.send(share.ranges, inline(inline))));
      }
    }
    return Iterators.concat(responses.iterator());
  }

  /**
   * Asks for the whole border at once, so that the next query does not miss another stretch. A
   * giant needs its own fragments there too.
   */
  private void requestCopies(int[] reaching, KeyRanges here) {
    int[] nearby =
        Arrays.stream(reaching)
            .filter(probe -> canBeNamed(probe) && !reach.isWideGiant(probe))
            .toArray();
    KeyRanges missed = edge.readsRims() ? reach.of(nearby).minus(here) : KeyRanges.NONE;
    if (missed.isEmpty()) {
      return;
    }
    long side = ((JoinSide.IndexedSide) edge.side()).scan().table();
    tasks.wantInRim(side, () -> missed.union(reach.border().keys(false)));
    if (Arrays.stream(nearby).anyMatch(probe -> probes.form(probe) == SpatialForm.GIANT)) {
      tasks.wantInRim(probes.stored.table.id, () -> missed.union(reach.border().keys(true)));
    }
  }

  /** Whoever holds a key that a stored shape touches has the shape already. */
  private boolean canBeNamed(int probe) {
    return search.source.refinement().needsIntersection()
        && probes.stored != null
        && probes.storedForm(probe) != SpatialForm.POINT;
  }

  private RemoteProbe byName(int[] sent) {
    StoredColumn stored = probes.stored.take(sent);
    long[] homes = Arrays.stream(stored.rows).mapToLong(stored.segment::homeKey).toArray();
    long[] ids = Arrays.stream(stored.rows).mapToLong(stored.segment::rowId).toArray();
    return request(stored.table.id, new LongVector(homes), new LongVector(ids));
  }

  private RemoteProbe inline(int[] sent) {
    Vector distance = probes.distance(sent);
    return request(
        RemoteProbe.INLINE,
        probes.geometry(sent).flat(),
        distance == null ? Vector.constant(Type.DOUBLE, 0.0, sent.length) : distance.flat());
  }

  private RemoteProbe request(long table, Vector first, Vector second) {
    Batch sent = new Batch(first.size(), List.of(first, second));
    return new RemoteProbe(edge, table, sent, search.scope == Scope.OTHER_PAIRS);
  }

  private final class Response extends AbstractIterator<CandidatePairs> {
    private final int[] sent;
    private final BatchSource source;

    Response(int[] sent, BatchSource source) {
      this.sent = sent;
      this.source = source;
    }

    @Override
    protected CandidatePairs computeNext() {
      Batch batch = source.next();
      if (batch == null) {
        tasks.finished(source);
        return endOfData();
      }
      long[] positions = ((LongVector) batch.column(RemoteProbe.POSITION).flat()).values();
      LongVector witnessed = (LongVector) batch.column(RemoteProbe.WITNESSED).flat();
      long[] witness = ((LongVector) batch.column(RemoteProbe.WITNESS).flat()).values();
      int[] left = new int[batch.size()];
      IntArrayList counted = new IntArrayList(left.length);
      for (int row = 0; row < left.length; row++) {
        left[row] = sent[(int) positions[row]];
        search.noteMatch(left[row]);
        if (witnessed.isNull(row)
            || counts(new Witnessed(left[row], witnessed.values()[row]), witness[row])) {
          counted.add(row);
        }
      }
      int[] right = counted.toIntArray();
      return new CandidatePairs(
          RowNumbers.take(left, right), tasks.sideColumns(edge, batch), right);
    }

    /** The first witness of a pair counts, with all the rows that the match stands for. */
    private boolean counts(Witnessed pair, long witness) {
      return witnesses.computeIfAbsent(pair, _ -> witness) == witness;
    }
  }
}
