/**
 * The right to change the catalog: {@link Leases} hands out ids in one increasing sequence, and a
 * {@link Lease} that has ended commits nothing. {@link ForcedRecoveries} records each time that an
 * operator accepted that commits may have been lost.
 */
package org.geoquilt.metadata.lease;
