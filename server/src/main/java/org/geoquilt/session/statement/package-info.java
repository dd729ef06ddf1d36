/**
 * What every statement runs in, and what it gives back.
 *
 * <p>A statement pins at most one snapshot. Rows that outlive the statement take the pin over, and
 * release it when they are closed.
 */
package org.geoquilt.session.statement;
