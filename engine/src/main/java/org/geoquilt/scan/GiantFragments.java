package org.geoquilt.scan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.geoquilt.data.codec.RecordCodec;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.BatchSource;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.geometry.Box;
import org.geoquilt.geometry.Cell;
import org.geoquilt.geometry.Fragment;
import org.geoquilt.geometry.KeyRanges;
import org.geoquilt.geometry.PreparedFragment;
import org.geoquilt.geometry.PreparedShape;
import org.geoquilt.operator.TaskContext;
import org.geoquilt.plan.FragmentScan;
import org.geoquilt.storage.Segment;
import org.geoquilt.storage.TableSegments.Split;

/**
 * The fragments that one task knows of a stored giant: those that its worker holds, and those that
 * it has pulled from the workers that hold the keys nearby. See journal/overlays.md.
 */
public final class GiantFragments {
  private static final RecordCodec<Fragment> CODEC = RecordCodec.of(Fragment.class);

  /** Each pull reaches twice as far around its window as the last, up to this many windows. */
  private static final int GREATEST_REACH = 64;

  /** After so many pulls, fetching the whole giant is cheaper than asking on. */
  private static final int MOST_PULLS = 256;

  private final TaskContext context;
  private final FragmentScan request;
  private final Box box;
  private final KeyRanges footprint;
  private PreparedShape known;

  /** Every fragment that meets these keys is known. */
  private KeyRanges covered;

  private int pulls;
  private int reach = 1;

  /**
   * Starts with the fragments that the worker holds.
   *
   * @param footprint at least the keys at which the giant is present
   */
  GiantFragments(
      StoredTable table,
      GiantName name,
      KeyRanges footprint,
      PreparedShape held,
      TaskContext context) {
    this.context = context;
    request = new FragmentScan(table.id, name.home(), name.rowId());
    box = name.box();
    this.footprint = footprint;
    known = held;
    covered = table.view.held();
  }

  /** Answers another worker's pull. */
  public static BatchSource serve(FragmentScan request, TaskContext context) {
    StoredTable table = new StoredTable(request.table(), context);
    List<Object> encoded = new ArrayList<>();
    for (Split split : table.view.rows()) {
      Segment segment = split.segment();
      int row = SegmentIndex.find(segment, request.homeKey(), request.rowId());
      if (row >= 0 && !segment.onlyPoints()) {
        table.derived(segment).shape(row, SegmentIndex.box(segment, row)).fragments().stream()
            .filter(each -> context.ranges().intersects(each.cell()))
            .forEach(each -> encoded.add(CODEC.encode(each.fragment())));
      }
    }
    Batch rows = new Batch(encoded.size(), List.of(new ObjectVector(encoded.toArray())));
    return new ArrayDeque<>(List.of(rows))::poll;
  }

  PreparedShape known() {
    return known;
  }

  /** Whether every fragment that meets the window is known. */
  boolean covers(Box window) {
    Box needed = window.intersection(box);
    return needed.isEmpty() || covered.contains(needed);
  }

  /** Learns the fragments in and around the window. Returns false if it has pulled too often. */
  boolean pull(Box window) {
    if (pulls == MOST_PULLS) {
      return false;
    }
    double margin = reach * window.intersection(box).margin() / 2;
    KeyRanges around =
        KeyRanges.of(Cell.covering(window.widen(margin, margin).intersection(box), 2));
    KeyRanges missing = around.intersection(footprint).minus(covered);
    if (!missing.isEmpty()) {
      addFragmentsAt(missing);
      pulls++;
      reach = Math.min(2 * reach, GREATEST_REACH);
    }
    covered = covered.union(around);
    return true;
  }

  private void addFragmentsAt(KeyRanges keys) {
    Map<Long, PreparedFragment> fragments = new TreeMap<>();
    known.fragments().forEach(each -> fragments.put(each.cell().firstKey(), each));
    try (BatchSource rows = context.delegate(keys, request)) {
      for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
        for (int row = 0; row < batch.size(); row++) {
          Fragment fragment = CODEC.decode((byte[]) batch.column(0).get(row));
          fragments.computeIfAbsent(
              fragment.cell().firstKey(), _ -> new PreparedFragment(fragment, box));
        }
      }
    }
    known = new PreparedShape(List.copyOf(fragments.values()));
  }
}
