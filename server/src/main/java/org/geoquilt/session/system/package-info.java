/**
 * System tables and functions: the schema {@code system}, and what PostgreSQL's and PostGIS's own
 * catalogs would say about our tables, for the tools that ask.
 *
 * <p>The tools' queries change with each release, so none is recognised by its text: the catalogs
 * are tables whose rows are made from the query's snapshot, and the engine evaluates the query.
 * Catalogs of things that Geoquilt lacks, such as triggers, exist and are empty.
 */
package org.geoquilt.session.system;
