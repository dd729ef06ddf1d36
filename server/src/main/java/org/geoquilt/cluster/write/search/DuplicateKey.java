package org.geoquilt.cluster.write.search;

import org.geoquilt.error.SqlException;

/**
 * Keys that a statement has written, and that occur twice in what its load sees.
 *
 * @param storedRows the ids of some committed rows that have them. There are none if the load has
 *     written one twice itself
 */
@SuppressWarnings("ArrayRecordComponent")
public record DuplicateKey(SqlException violation, long table, long[] storedRows) {}
