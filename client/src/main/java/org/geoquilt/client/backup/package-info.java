/**
 * Backup and restore, as a client: definitions as SQL and rows as blocks of columns, with their
 * order, so that a backup depends on neither the tiling, nor the number of workers, nor the formats
 * of a release.
 *
 * <p>A directory is a backup only if it has a manifest, which is written last, after everything
 * that it describes has been synced. Nothing is restored from a file that fails its checksum.
 */
package org.geoquilt.client.backup;
