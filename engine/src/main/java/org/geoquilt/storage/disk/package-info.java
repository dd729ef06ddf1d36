/**
 * A node's access to its disk: timed file operations, the disk's health, and scratch files.
 *
 * <p>An operation that hangs is noticed by its age, and whatever is read from a scratch file is
 * checked.
 */
package org.geoquilt.storage.disk;
