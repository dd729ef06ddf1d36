/**
 * What a node tells a monitoring system: whether it lives, whether it is ready, and its metrics.
 *
 * <p>These need no login, so they are only numbers: never SQL, nor the name of a table or a user.
 * Nothing here runs unless somebody asks. {@code deploy/prometheus/alerts.yml} relies on the names.
 */
package org.geoquilt.monitoring;
