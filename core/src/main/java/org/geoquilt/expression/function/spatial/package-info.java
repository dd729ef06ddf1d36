/**
 * PostGIS's functions ({@code ST_*}), in families that roughly follow the chapters of its
 * reference. A new function goes into the {@code defineIn} method of its chapter's family.
 *
 * <p>No family uses another: what they share is in {@code algorithm}. A function that returns a
 * shape says by a {@link DimensionRule} what becomes of Z and M.
 */
package org.geoquilt.expression.function.spatial;
