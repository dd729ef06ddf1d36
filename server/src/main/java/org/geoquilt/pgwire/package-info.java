/**
 * The server's side of the PostgreSQL protocol, version 3.0, on blocking sockets: with a virtual
 * thread until the login, and a real one after it. It knows messages; what a statement means is the
 * session's business.
 *
 * <p>A connection holds a bounded amount of input and output, so a slow client slows its own query
 * and nothing else. Success is never reported before the commit that it stands for.
 */
package org.geoquilt.pgwire;
