/**
 * Functions and operators of {@code json} and {@code jsonb}. Both are held as text, the latter
 * normalised.
 */
package org.geoquilt.expression.function.json;
