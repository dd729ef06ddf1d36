/**
 * Tells JDK Flight Recorder where a write's time went at its own gateway.
 *
 * <p>Nothing here decides anything, and it costs next to nothing while no recording runs.
 */
package org.geoquilt.cluster.timing;
