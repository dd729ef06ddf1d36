/**
 * Geoquilt's own binary encoding of values, vectors and records, for messages between nodes and for
 * temporary files. Clients never see it.
 */
package org.geoquilt.data.codec;
