/**
 * The cases that break other engines: skew, giants, a join that blows up, and a query that will not
 * stop. Each makes its own tables from a fixed seed, uses only SQL and the system tables, and
 * throws if an answer differs from one worked out in the client.
 */
package org.geoquilt.bench.hard;
