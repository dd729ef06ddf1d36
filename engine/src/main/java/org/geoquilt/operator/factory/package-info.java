/**
 * Turns plan nodes into operators. It knows all the packages beside it, and none of them knows it.
 *
 * <p>Scans, spatial joins and gathers are opened by an extension that a later layer supplies.
 */
package org.geoquilt.operator.factory;
