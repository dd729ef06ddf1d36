/**
 * Who is in the cluster, and which gateway keeps the row locks. A {@link Member} is remembered
 * while it is down.
 */
package org.geoquilt.metadata.member;
