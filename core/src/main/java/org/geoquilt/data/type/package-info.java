/**
 * SQL's types, and the Java values that hold them. Nothing here reads or prints a value; {@code
 * data.format} does.
 */
package org.geoquilt.data.type;
