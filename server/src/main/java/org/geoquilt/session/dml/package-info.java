/**
 * The statements that change rows.
 *
 * <p>They write only to their transaction's load, so nobody else sees a change before the commit.
 * Unique keys are checked then.
 */
package org.geoquilt.session.dml;
