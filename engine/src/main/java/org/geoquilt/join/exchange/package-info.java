/**
 * The spatial exchange, as tasks run it: {@link PageWriter} keeps a computed side as pages, and
 * {@link PulledPages} fetches those that a join's probes touch.
 *
 * <p>A row's key depends on the row alone, and a page is all of a file's rows in a range of keys.
 * So each row is found exactly once, whichever workers fail and however their work is divided anew.
 */
package org.geoquilt.join.exchange;
