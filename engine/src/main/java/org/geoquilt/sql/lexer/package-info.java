/**
 * SQL text to tokens, by PostgreSQL's lexical rules, and the stream from which the grammars read
 * them.
 *
 * <p>The stream bounds the depth of nesting, and tells a missing feature (0A000) from a mistake
 * (42601).
 */
package org.geoquilt.sql.lexer;
