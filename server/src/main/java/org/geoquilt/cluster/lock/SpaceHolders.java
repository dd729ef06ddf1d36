package org.geoquilt.cluster.lock;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Who holds the locks of one {@link LockSpace}. The holders are of type T. */
final class SpaceHolders<T> {
  /** What one claim has added to the locks of its transaction. */
  record Taken(LockSpace space, LongList items, boolean whole) {}

  private final Long2ObjectMap<T> byItem = new Long2ObjectOpenHashMap<>();

  /** Each holder occurs once for each of its claims, like an intention lock. */
  private final Multiset<T> all = HashMultiset.create();

  private final Multiset<T> ofWhole = HashMultiset.create();

  /**
   * Returns, lazily and with repetitions, those who hold any of the items, or anything at all if
   * the whole space is wanted.
   */
  Stream<T> holdersOf(LongStream items, boolean whole) {
    return Stream.concat(
        (whole ? all : ofWhole).elementSet().stream(),
        items.mapToObj(byItem::get).filter(Objects::nonNull));
  }

  /** Takes those of the items that nobody holds, not even this holder. */
  Taken take(T holder, LockClaim claim, LongStream items) {
    LongList taken = new LongArrayList();
    items.forEach(
        item -> {
          if (byItem.putIfAbsent(item, holder) == null) {
            taken.add(item);
          }
        });
    all.add(holder);
    if (claim.whole()) {
      ofWhole.add(holder);
    }
    return new Taken(claim.space(), taken, claim.whole());
  }

  void release(T holder, Taken taken) {
    taken.items().forEach(item -> byItem.remove(item));
    all.remove(holder);
    if (taken.whole()) {
      ofWhole.remove(holder);
    }
  }

  boolean isEmpty() {
    return all.isEmpty();
  }
}
