/**
 * PostgreSQL's regular expressions, without back references and lookaround. A match and its groups
 * are those that PostgreSQL finds, and finding them takes time linear in the text.
 */
package org.geoquilt.expression.function.text.regex;
