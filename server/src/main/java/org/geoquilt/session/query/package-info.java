/**
 * The statements that only read, and cursors over their rows.
 *
 * <p>A query's snapshot is fixed by its statement, however late its rows are fetched.
 */
package org.geoquilt.session.query;
