/**
 * Moves rows between a user's files and a cluster, as an ordinary client: over JDBC and COPY.
 *
 * <p>Nothing is ever half done. A load is one transaction, and an output file appears only once it
 * is complete.
 */
package org.geoquilt.client;
