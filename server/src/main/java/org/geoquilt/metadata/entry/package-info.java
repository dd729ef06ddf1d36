/**
 * Where the catalog's entries lie in the metadata store, and their bytes.
 *
 * <p>Each entry says which format it has, so {@link CatalogMigration} can be interrupted and run
 * again.
 */
package org.geoquilt.metadata.entry;
