/**
 * The order, equality and hashing of values. Sorts, joins, groups and indexes all take them from
 * here, so they agree with each other and with PostgreSQL.
 */
package org.geoquilt.data.order;
