/**
 * Pre-aggregation: points that are joined to the same values are totalled first and joined once.
 * The groups above the join come out the same whichever join indexes have been built, and if none
 * has.
 */
package org.geoquilt.join.preaggregate;
