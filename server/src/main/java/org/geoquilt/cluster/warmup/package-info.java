/**
 * Has a node's code compiled, and a worker's derived data read or built, before its first queries
 * need them. No answer depends on whether that is done, and a failure here costs only time. See
 * docs/architecture.md.
 */
package org.geoquilt.cluster.warmup;
