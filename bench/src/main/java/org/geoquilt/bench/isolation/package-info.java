/**
 * Performance isolation: what one analyst's load costs the others. It runs against any cluster that
 * holds Atlas, and leaves no user or table behind.
 */
package org.geoquilt.bench.isolation;
