/**
 * The way into the join: {@link StoredTableOperators} opens a plan node, and a scan runs in one
 * pipeline with the joins above it. A runtime filter skips only rows that those joins would have
 * dropped without an error.
 */
package org.geoquilt.join.pipeline;
