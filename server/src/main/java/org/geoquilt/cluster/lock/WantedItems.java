package org.geoquilt.cluster.lock;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Interns the items that queued requests want. All who wait for a row share one object, which
 * follows the row from id to id. So a commit takes one step for each of its items, however many
 * wait for them.
 */
final class WantedItems {
  /** One row or key. */
  static final class Item {
    private long id;
    private long changedAt;
    private long lastDoubt;
    private int requests;

    /** It is null unless another object has turned out to be the same row. */
    private Item replacement;

    private Item(long id) {
      this.id = id;
    }

    /** Returns its latest id that is known. */
    long id() {
      return id;
    }

    /** Whether a commit after this version has held it under that id. */
    boolean hasChangedSince(long version) {
      return changedAt > version;
    }

    /** Whether it has been in doubt since {@link #doubts} returned this number. */
    boolean isInDoubtSince(long doubts) {
      return lastDoubt > doubts;
    }

    Item canonical() {
      return replacement == null ? this : replacement.canonical();
    }
  }

  private final Map<LockSpace, Long2ObjectMap<Item>> spaces = new HashMap<>();
  private final RecentChanges changes;
  private long doubts;

  WantedItems(RecentChanges changes) {
    this.changes = changes;
  }

  /** Returns the item that had this id in a version. The caller must {@link #leave} it later. */
  Item join(LockSpace space, long id, long version) {
    long latest = changes.changedAt(space, id) > version ? changes.latestIdOf(space, id) : id;
    Item item =
        spaces
            .computeIfAbsent(space, _ -> new Long2ObjectOpenHashMap<>())
            .computeIfAbsent(latest, (long key) -> new Item(key));
    item.changedAt = Math.max(item.changedAt, changes.changedAt(space, latest));
    item.requests++;
    return item;
  }

  void leave(LockSpace space, Item joined) {
    Item item = joined.canonical();
    if (--item.requests == 0) {
      spaces.get(space).remove(item.id);
      if (spaces.get(space).isEmpty()) {
        spaces.remove(space);
      }
    }
  }

  /**
   * Follows a commit, which the window of changes has just been given.
   *
   * @return whether a request had already asked for one of the new ids, so that its item is no
   *     longer {@linkplain Item#canonical canonical}
   */
  boolean follow(LockSpace space, LongList committed) {
    Long2ObjectMap<Item> byId = spaces.get(space);
    boolean merges = false;
    for (int at = 0; byId != null && at < committed.size(); at++) {
      Item item = byId.remove(committed.getLong(at));
      if (item != null) {
        item.id = changes.latestIdOf(space, item.id);
        item.changedAt = changes.changedAt(space, item.id);
        Item twin = byId.put(item.id, item);
        if (twin != null) {
          twin.replacement = item;
          item.requests += twin.requests;
          item.lastDoubt = Math.max(item.lastDoubt, twin.lastDoubt);
          merges = true;
        }
      }
    }
    return merges;
  }

  /** Says that these items may have changed in unknown ways. */
  void noteDoubt(LockSpace space, LongList ids) {
    Long2ObjectMap<Item> byId = spaces.get(space);
    if (byId != null) {
      doubts++;
      ids.longStream()
          .mapToObj(byId::get)
          .filter(Objects::nonNull)
          .forEach(item -> item.lastDoubt = doubts);
    }
  }

  /** Returns how often items have been put in doubt so far. */
  long doubts() {
    return doubts;
  }

  /** Returns the number of items, which bounds the work of following a commit. */
  int size() {
    return spaces.values().stream().mapToInt(Map::size).sum();
  }
}
