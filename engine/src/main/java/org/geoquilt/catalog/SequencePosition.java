package org.geoquilt.catalog;

/**
 * Where a sequence stands, as in PostgreSQL's {@code last_value} and {@code is_called}.
 *
 * @param called whether {@code last} has been given out. If it has not, it is the next number
 */
public record SequencePosition(long last, boolean called) {}
