/**
 * How the numbered versions of the catalog are stored: {@link VersionWriter} cuts one into chunks,
 * {@link CommitAttempt} puts it after the head, and {@link VersionReader} reads it.
 *
 * <p>Chunks are immutable, and a version shares all that it can with the one before it.
 */
package org.geoquilt.metadata.version;
