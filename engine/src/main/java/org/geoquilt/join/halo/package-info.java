/**
 * Distance joins by halo exchange, as in a stencil computation: the probes stay where they are, and
 * a task pulls the side's rows from the rim of keys that they reach and its worker does not hold.
 * Of a giant it pulls only the fragments there.
 *
 * <p>Each probe is in one task, which finds all its matches. A row of the side may be present at
 * several of the keys that are searched, so its id decides which copy counts.
 */
package org.geoquilt.join.halo;
