package org.geoquilt.pgwire;

/** What a client must present, on a new connection, to cancel the statement of its first one. */
record CancelKey(int processId, int secret) {}
