/**
 * One worker's segments, and the manifests of the layers that they make up.
 *
 * <p>A file gets its name only once it is synced. One that is damaged, or is another cluster's,
 * makes its rows missing here.
 */
package org.geoquilt.storage.store;
