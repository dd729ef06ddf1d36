/**
 * Immutable, sorted, columnar segment files, and one worker's set of them. This package has what
 * the rest of the engine reads; its subpackages write and keep the files.
 *
 * <p>There is one way to make a segment: select rows from sorted sources and write them out. So
 * sorting a load, routing it to a worker, copying to a peer, trimming and compacting share their
 * code. Files are immutable, appear under their name only once synced, and are never served past a
 * failed checksum. What a store lacks or has lost is reported as missing, never as empty.
 */
package org.geoquilt.storage;
