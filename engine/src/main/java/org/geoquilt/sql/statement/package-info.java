/**
 * Parsed statements, as values that know no grammar and no catalog.
 *
 * <p>A query is kept as its tokens, and parsed anew for each plan. So a statement never changes,
 * and can be prepared once and run often.
 */
package org.geoquilt.sql.statement;
