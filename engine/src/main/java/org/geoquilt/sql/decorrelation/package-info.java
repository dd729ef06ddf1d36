/**
 * Subqueries and lateral relations to joins.
 *
 * <p>A subquery arrives as a plan in which a column with a negative index stands for a value of the
 * enclosing query. The result has no such column of that subquery left. A correlated predicate
 * becomes the condition of a join between the relations themselves wherever that is possible, so
 * that a spatial one stays a spatial join. The enclosing query's columns keep their positions.
 */
package org.geoquilt.sql.decorrelation;
