/**
 * Runs and checks Peak: Atlas's queries, a feed of small loads, corrections by id and the late
 * loads, all at once and at given rates.
 *
 * <p>While it is timed, the client only records: each write in the {@code WriteLog}, and what
 * queries saw of the writes as {@code Observation}s. It judges that record afterwards. A run ends
 * in bounded time whatever the server does. It assumes that nobody else writes to the tables.
 *
 * <p>Several machines may share the queries, as {@code ClientSetup} says.
 *
 * <p>Every write has a label, and is sent again under it while its outcome is unknown. A run goes
 * on from what earlier runs left, so its {@code rows_before} equals the last run's {@code
 * rows_after}, unless that run had {@code unresolved} writes.
 */
package org.geoquilt.bench.peak;
