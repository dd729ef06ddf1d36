/**
 * One worker's segments, and which keys of which parts they cover.
 *
 * <p>A file gets its name only once it is synced. One that is damaged, or is another cluster's,
 * makes its rows missing here.
 */
package org.geoquilt.storage.store;
