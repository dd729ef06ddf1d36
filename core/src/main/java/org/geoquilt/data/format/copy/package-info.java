/**
 * COPY's text and CSV formats, by PostgreSQL's rules: bytes to batches, and batches to bytes.
 *
 * <p>Whatever is written can be read back to the same rows, and NULL is never confused with a
 * string that looks like it. No row is skipped: the first bad one fails the statement, and the
 * error names its line and column.
 */
package org.geoquilt.data.format.copy;
