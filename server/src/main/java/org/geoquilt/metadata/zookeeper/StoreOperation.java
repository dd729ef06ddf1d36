package org.geoquilt.metadata.zookeeper;

/** One part of a transaction. If the condition of any step fails, none has an effect. */
public sealed interface StoreOperation {
  /**
   * The revision that matches any entry that exists. An entry that some writer compares by revision
   * must never be replaced with this, or it could itself come to this revision.
   */
  int ANY = -1;

  /** Returns the revision that an entry has after it was replaced. It is never {@link #ANY}. */
  static int revisionAfter(int revision) {
    return revision + 1 == ANY ? 0 : revision + 1;
  }

  String path();

  /** The entry must not exist. An ephemeral one is deleted when its writer's session ends. */
  record Create(String path, byte[] data, boolean ephemeral) implements StoreOperation {}

  record Replace(String path, byte[] data, int revision) implements StoreOperation {}

  record Delete(String path, int revision) implements StoreOperation {}

  record Check(String path, int revision) implements StoreOperation {}
}
