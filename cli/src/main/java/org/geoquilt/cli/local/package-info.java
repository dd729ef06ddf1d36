/**
 * A cluster on this machine: one process for each node, all under one directory.
 *
 * <p>The directory and the running processes are the whole state, so starting again starts only
 * what is not running.
 */
package org.geoquilt.cli.local;
