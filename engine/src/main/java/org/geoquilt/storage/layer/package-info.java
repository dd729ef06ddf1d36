/**
 * Layers: a table's rows by key range and interval of versions, so that a snapshot is one number
 * and a worker can merge its files without a commit. {@link org.geoquilt.storage.layer.LayerMap}
 * decides what to read, and {@link org.geoquilt.storage.layer.LayerMerger} writes new layers.
 *
 * <p>Each key and version is read from exactly one layer. Where the layers leave a gap, the key is
 * missing, never empty. A worker's store does not keep layers yet; journal/versioned-segments.md
 * has the design and the steps that remain.
 */
package org.geoquilt.storage.layer;
