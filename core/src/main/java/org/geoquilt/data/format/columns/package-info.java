/**
 * Rows by column, as {@code COPY ... (FORMAT columns)} carries them between a client and a gateway.
 *
 * <p>The data is a run of blocks, each complete in itself. This package checks a block's structure,
 * and never its values: those are as little to be trusted as any client's text.
 */
package org.geoquilt.data.format.columns;
