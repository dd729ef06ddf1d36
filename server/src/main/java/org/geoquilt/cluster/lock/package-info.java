/**
 * Row locks, which make the second of two changes to one row wait for the first. They are advisory:
 * every commit still validates its rows and keys, so a lost lock can cost a transaction the error
 * 40001, but never an update. See journal/row-locks.md.
 */
package org.geoquilt.cluster.lock;
