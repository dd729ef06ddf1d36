/**
 * Distribution: which steps run in tasks and which at the gateway, the exchanges between them, and
 * the keys that each gather needs.
 *
 * <p>Pure. Afterwards every scan is under a gather, and only repeatable rows may be shuffled.
 */
package org.geoquilt.optimizer.distribution;
