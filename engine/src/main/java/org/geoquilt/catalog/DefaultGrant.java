package org.geoquilt.catalog;

/**
 * A grant that new objects get, as ALTER DEFAULT PRIVILEGES defines it. It is kept with a schema.
 *
 * @param creator the role whose new objects get it
 * @param everywhere whether it holds in all schemas. Those that do are kept with the schema public
 */
public record DefaultGrant(String creator, ObjectClass objects, boolean everywhere, Grant grant) {}
