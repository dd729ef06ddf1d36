/**
 * One client's statements, settings, cursors and transactions, and the system tables.
 *
 * <p>A query reads one snapshot, pinned after the query began. A transaction that writes is one
 * load: from its first write on it reads the snapshot of that moment plus its own changes, and
 * nobody else sees any of them before it commits. Any error aborts the whole transaction.
 */
package org.geoquilt.session;
