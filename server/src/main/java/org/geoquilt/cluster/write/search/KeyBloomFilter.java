package org.geoquilt.cluster.write.search;

/**
 * A register-blocked Bloom filter of well-mixed hashes: each sets four bits of one word. It wrongly
 * contains about one absent hash in 200.
 */
final class KeyBloomFilter {
  private static final int HASHES_PER_WORD = 4;

  private final long[] words;

  KeyBloomFilter(long hashes) {
    words = new long[Math.toIntExact(bytesFor(hashes) / Long.BYTES)];
  }

  static long bytesFor(long hashes) {
    return (hashes / HASHES_PER_WORD + 1) * Long.BYTES;
  }

  void add(long hash) {
    words[word(hash)] |= bits(hash);
  }

  boolean mayContain(long hash) {
    return (bits(hash) & ~words[word(hash)]) == 0;
  }

  private int word(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, words.length);
  }

  /** A shift uses only the lowest six bits of its distance. */
  private static long bits(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
  }
}
