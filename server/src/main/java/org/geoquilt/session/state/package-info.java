/**
 * What a session keeps between statements: its transaction, settings, temporary tables, memory and
 * cancellation, and the gateway's services.
 *
 * <p>The transaction, the settings and the temporary tables belong to the session's one thread. A
 * transaction that is closed without a commit leaves nothing behind but used serial numbers.
 */
package org.geoquilt.session.state;
