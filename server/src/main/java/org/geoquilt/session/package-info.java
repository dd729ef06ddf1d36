/**
 * One client's {@link Session}, whatever protocol carries it. It hands each statement to {@code
 * query}, {@code dml} or {@code ddl}, with a context from {@code statement}. Beneath those lie
 * {@code system}, {@code state} and {@code access}.
 *
 * <p>A query reads one snapshot, pinned after the query began. A transaction that writes is one
 * load: from its first write on it reads the snapshot of that moment plus its own changes, and
 * nobody else sees any of them before it commits. Any error aborts the whole transaction.
 */
package org.geoquilt.session;
