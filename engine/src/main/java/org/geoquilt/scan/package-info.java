/**
 * Reads the segments that a worker holds: which rows pass a filter, and their columns, as late as
 * possible. It knows nothing of joins, which steer it through a {@link BlockFilter}.
 *
 * <p>No scan returns a deleted row, or one of which that cannot be known here. Skipping goes by
 * boxes that are rounded outwards, so it may keep too much and never too little.
 */
package org.geoquilt.scan;
