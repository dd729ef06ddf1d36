/**
 * Who is connected to any gateway and what they are doing, and the signals that stop them.
 *
 * <p>A gateway keeps only its own sessions, and asks the others when it is asked. Nothing is
 * written to the catalog, and nothing outlives a gateway.
 */
package org.geoquilt.session.activity;
