/**
 * The catalog's values: tables, their parts and rules, and the snapshot that names them all.
 *
 * <p>All are immutable, and a change makes a new value. Where they are kept is the server's
 * business.
 */
package org.geoquilt.catalog;
