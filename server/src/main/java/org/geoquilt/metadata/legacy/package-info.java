/**
 * Reads the catalog's entries as release 0.1 wrote them, for {@code CatalogMigration} to rewrite.
 *
 * <p>It is frozen: it describes bytes that exist, and depends on nothing in {@code metadata} but
 * the generated messages.
 */
package org.geoquilt.metadata.legacy;
