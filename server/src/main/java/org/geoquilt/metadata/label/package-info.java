/**
 * What became of loads, by their labels: {@link LoadRecords} has the recent ones, {@code
 * LabelArchive} the older labels, and {@link ProducerRecords} the last load of each producer.
 *
 * <p>A load's record is stored by the transaction that commits it, so an aborted load leaves none.
 */
package org.geoquilt.metadata.label;
