/**
 * A worker's write-ahead log, which makes small segments durable with one sync. It knows nothing of
 * their contents. A record comes back after a crash whole or not at all, and one that is lost is
 * simply missing from the store, so the log needs no order and no gap in it can give a wrong
 * answer.
 */
package org.geoquilt.storage.log;
