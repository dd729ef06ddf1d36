/**
 * The buffer pool, through which segments are read.
 *
 * <p>A page is a copy of a block that has passed its checksum. Nobody pins one: a reader validates
 * afterwards.
 */
package org.geoquilt.storage.buffer;
