/**
 * The grid that orders space, and exact predicates on shapes and their fragments.
 *
 * <p>Everything here is pure. No predicate ever computes a new vertex, so none depends on rounding.
 */
package org.geoquilt.geometry;
