/**
 * Exchanges at run time: the gateway's stages, and the tasks that write and pull a shuffle.
 *
 * <p>The optimiser says where rows may be broadcast or shuffled; here is decided only what depends
 * on their measured size. Each row arrives exactly once, whichever workers fail.
 */
package org.geoquilt.operator.exchange;
