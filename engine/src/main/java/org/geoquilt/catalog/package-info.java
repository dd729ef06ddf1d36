/**
 * The catalog's values: schemas, the relations in them, tables' parts and rules, and the snapshot
 * that names them all.
 *
 * <p>All are immutable, and a change makes a new value. Where they are kept is the server's
 * business. Objects refer to each other by oid, so a rename changes one object alone.
 */
package org.geoquilt.catalog;
