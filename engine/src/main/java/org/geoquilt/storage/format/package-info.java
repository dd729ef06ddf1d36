/**
 * The segment file: its grammar, its encodings, and the loops that read it.
 *
 * <p>The grammar in {@code Blocks} and {@code SegmentDescriptor} is a stored format. A change to it
 * needs a new version and a migration.
 */
package org.geoquilt.storage.format;
