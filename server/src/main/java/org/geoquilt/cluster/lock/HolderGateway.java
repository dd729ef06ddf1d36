package org.geoquilt.cluster.lock;

/** What the keeper can tell of the gateway that runs a transaction. No method blocks. */
interface HolderGateway {
  /** Returns false once the catalog shows it as down, or as having started anew. */
  boolean isListedAsUp();

  /** Returns whether it is dead or has long been silent. Asking makes the keeper probe it. */
  boolean isLost();
}
