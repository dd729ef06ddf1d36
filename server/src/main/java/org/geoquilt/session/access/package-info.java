/**
 * Authorisation: the role that each statement needs, the check that a login holds it, and changes
 * to users.
 *
 * <p>A right is checked again while a statement runs, so taking it away stops the statement.
 */
package org.geoquilt.session.access;
