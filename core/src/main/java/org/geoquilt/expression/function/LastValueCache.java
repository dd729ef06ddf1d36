package org.geoquilt.expression.function;

import java.util.function.Function;

/**
 * A cache of one entry: keeps what was derived from the latest key, since successive rows often
 * share an argument.
 */
public final class LastValueCache<K, V> {
  private final Function<K, V> derive;
  private K key;
  private V value;

  public LastValueCache(Function<K, V> derive) {
    this.derive = derive;
  }

  public V of(K next) {
    if (!next.equals(key)) {
      value = derive.apply(next);
      key = next;
    }
    return value;
  }
}
