package org.geoquilt.storage.layer;

/**
 * Marks a {@link ChangeLog} that names only what its changes after one version did. Such a log is
 * only ever read, and no catalog stores one. See journal/what-is-new.md.
 *
 * @param removed whether the log names the rows that the table had at {@code since} and has lost by
 *     the log's version. Otherwise it names those that it has gained, and its floor is {@code
 *     since}
 */
public record Delta(boolean removed, long since) {}
