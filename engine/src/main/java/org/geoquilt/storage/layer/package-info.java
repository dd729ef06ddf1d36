/**
 * Layers: a table's rows by key range and interval of versions, so that a snapshot is one number
 * and a worker can merge its files without a commit. A {@link org.geoquilt.storage.layer.ChangeLog}
 * names the rows, {@link org.geoquilt.storage.layer.LayerMap} decides what to read, and {@link
 * org.geoquilt.storage.layer.LayerCompactor} makes new layers.
 *
 * <p>Each key and version is read from exactly one layer. Where the layers leave a gap, the key is
 * missing, never empty. Only committed changes enter a layer. The disk and the catalog are behind
 * interfaces, so that the cluster's simulation runs this code.
 */
package org.geoquilt.storage.layer;
