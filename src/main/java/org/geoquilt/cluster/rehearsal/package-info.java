/**
 * Has a worker's code compiled before its first queries need it. Nothing here is ever part of an
 * answer, and a failure here costs only time. See journal/warm-up.md.
 */
package org.geoquilt.cluster.rehearsal;
