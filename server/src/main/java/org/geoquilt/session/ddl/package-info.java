/**
 * The statements that create, alter and drop tables and views.
 *
 * <p>They are part of their transaction's load, and commit or abort with its rows.
 */
package org.geoquilt.session.ddl;
