/**
 * Says where the time of a run went, from the Flight Recorder's files of its gateways.
 *
 * <p>It reads events by their names, and needs no class of the server.
 */
package org.geoquilt.bench.timeline;
