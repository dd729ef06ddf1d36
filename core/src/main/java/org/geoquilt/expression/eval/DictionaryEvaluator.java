package org.geoquilt.expression.eval;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.geoquilt.data.type.Type;
import org.geoquilt.data.vector.Batch;
import org.geoquilt.data.vector.DictionaryVector;
import org.geoquilt.data.vector.DoubleVector;
import org.geoquilt.data.vector.LazyVector;
import org.geoquilt.data.vector.LongVector;
import org.geoquilt.data.vector.ObjectVector;
import org.geoquilt.data.vector.SharedValues;
import org.geoquilt.data.vector.Vector;
import org.locationtech.jts.geom.Geometry;

/**
 * Dictionary-aware evaluation: an expression of one column that, when the column comes as a
 * dictionary, as numbers that lie close together or as rows that share a giant, is evaluated once
 * per entry. An entry is evaluated when a row first uses it, so unused entries cost nothing and
 * raise no error. Results are kept for as long as batches bring the same dictionary.
 */
public final class DictionaryEvaluator extends Evaluator {
  /** Results may be large objects, so only this many are kept. */
  private static final int MAX_ENTRIES = 1 << 16;

  /**
   * A dictionary seen for the first time is worth a table only if it is not far larger than the
   * batch.
   */
  private static final int MAX_ENTRIES_PER_ROW = 4;

  private static final byte UNSEEN = 0;
  private static final byte OTHER = 2;
  private static final byte TRUE = 3;
  private static final Long ONE = 1L;

  private final Evaluator column;
  private final Evaluator ofEntry;
  private final Type type;
  private final RangeDictionary window = new RangeDictionary();
  private Vector dictionary;

  /**
   * By id plus one, so that NULL comes first. Null until the dictionary is worth them. It is one
   * object for each table, so that whoever reads the results can work once per entry as well.
   */
  private Vector results;

  /** The same results, if they are doubles, for as long as none is NULL. */
  private Vector doublesWithoutNulls;

  private byte[] states;
  private boolean hasNullResult;

  /** {@code ofEntry} evaluates the expression on a batch that holds only the column. */
  public DictionaryEvaluator(Evaluator column, Evaluator ofEntry, Type type) {
    this.column = column;
    this.ofEntry = ofEntry;
    this.type = type;
  }

  @Override
  public Vector evaluate(Batch batch, int[] rows) {
    Vector values = read(batch, rows);
    if (!(asEntries(values) instanceof DictionaryVector entries && learn(entries))) {
      return ofEntry.evaluate(alone(values));
    }
    int[] ids = entries.ids();
    int[] places = new int[ids.length];
    for (int i = 0; i < ids.length; i++) {
      places[i] = ids[i] + 1;
    }
    return switch (results) {
      case LongVector longs when !hasNullResult -> new LongVector(longs.values()).take(places);
      case DoubleVector _ when !hasNullResult -> new DictionaryVector(doublesWithoutNulls, places);
      case ObjectVector _ -> new DictionaryVector(results, places);
      default -> results.take(places);
    };
  }

  @Override
  public int[] select(Batch batch, int[] rows) {
    Vector values = read(batch, rows);
    if (!(asEntries(values) instanceof DictionaryVector entries && learn(entries))) {
      int[] positions = ofEntry.select(alone(values));
      return rowsAt(rows, positions, positions.length, null);
    }
    int[] ids = entries.ids();
    int[] positions = roomForPositions(ids.length);
    int found = 0;
    for (int i = 0; i < ids.length; i++) {
      positions[found] = i;
      found += states[ids[i] + 1] & 1;
    }
    return rowsAt(rows, positions, found, null);
  }

  private Vector read(Batch batch, int[] rows) {
    Vector values = column.evaluate(batch, rows);
    // A join's rows point into a batch that is new each time, but its stored dictionary lasts.
    while (values instanceof DictionaryVector(Vector entries, int[] ids)
        && (entries instanceof DictionaryVector
            || (entries instanceof LazyVector stored && stored.hasDictionary()))) {
      values = entries.take(ids);
    }
    return values instanceof LazyVector lazy && !lazy.isPoints() ? lazy.unboxed() : values;
  }

  private Vector asEntries(Vector values) {
    return switch (values) {
      case LongVector numbers -> window.present(numbers);
      case ObjectVector objects when sharesGiant(objects.values()) ->
          SharedValues.dictionaryOf(objects.values());
      default -> values;
    };
  }

  /** A result for each of its rows, such as a moved copy, would fill the heap. */
  private static boolean sharesGiant(Object[] values) {
    for (Object value : values) {
      if (value != null) {
        return value instanceof Geometry && SharedValues.anyLarge(values);
      }
    }
    return false;
  }

  /** Evaluates the entries that these rows are the first to use; false if no table is kept. */
  @SuppressWarnings("ReferenceEquality") // Dictionaries are told apart by identity.
  private boolean learn(DictionaryVector values) {
    boolean again = values.dictionary() == dictionary;
    dictionary = values.dictionary();
    if (!again || results == null) {
      int size = dictionary.size();
      boolean worthIt =
          size <= MAX_ENTRIES && (again || size <= MAX_ENTRIES_PER_ROW * values.size());
      results = worthIt ? Vector.of(type, new Object[size + 1]) : null;
      states = worthIt ? new byte[size + 1] : null;
      hasNullResult = false;
      doublesWithoutNulls =
          results instanceof DoubleVector(double[] numbers, _) ? new DoubleVector(numbers) : null;
    }
    if (results != null) {
      evaluateUnseen(values.ids());
    }
    return results != null;
  }

  private void evaluateUnseen(int[] ids) {
    IntArrayList unseen = new IntArrayList();
    for (int id : ids) {
      if (states[id + 1] == UNSEEN) {
        states[id + 1] = OTHER;
        unseen.add(id);
      }
    }
    if (unseen.isEmpty()) {
      return;
    }
    int[] entries = unseen.toIntArray();
    Vector source = dictionary;
    dictionary = null; // An error must not leave entries marked as evaluated.
    Vector computed = ofEntry.evaluate(alone(source.take(entries)));
    for (int i = 0; i < entries.length; i++) {
      store(entries[i] + 1, computed.get(i));
    }
    dictionary = source;
  }

  /** A place that has not been stored to is NULL. */
  private void store(int place, Object result) {
    states[place] = ONE.equals(result) ? TRUE : OTHER;
    if (result == null) {
      hasNullResult = true;
    } else if (results instanceof LongVector(long[] values, boolean[] nulls)) {
      values[place] = (Long) result;
      nulls[place] = false;
    } else if (results instanceof DoubleVector(double[] values, boolean[] nulls)) {
      values[place] = (Double) result;
      nulls[place] = false;
    } else {
      ((ObjectVector) results).values()[place] = result;
    }
  }

  private static Batch alone(Vector values) {
    return new Batch(values.size(), List.of(values));
  }
}
