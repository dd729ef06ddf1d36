/** The errors that a client sees. Each carries PostgreSQL's SQLSTATE for its cause. */
package org.geoquilt.error;
