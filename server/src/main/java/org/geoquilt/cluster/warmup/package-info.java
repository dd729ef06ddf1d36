/**
 * Has a worker's code compiled, and its likely join indexes built, before its first queries need
 * them. No answer depends on whether that is done, and a failure here costs only time. See
 * journal/warm-up.md.
 */
package org.geoquilt.cluster.warmup;
