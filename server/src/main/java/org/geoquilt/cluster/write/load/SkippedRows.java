package org.geoquilt.cluster.write.load;

/**
 * The stored rows because of which an upsert has written nothing.
 *
 * @param compared whether the WHERE of DO UPDATE has rejected them. As in PostgreSQL, such rows
 *     must stay as they are until the commit, and those of DO NOTHING only during the statement
 */
@SuppressWarnings("ArrayRecordComponent")
public record SkippedRows(long table, long[] ids, boolean compared) {}
