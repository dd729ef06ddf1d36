/**
 * The keys of rows: as small numbers for grouping and joining, hashed, and compared.
 *
 * <p>A <em>coder</em> numbers distinct keys 0, 1, 2... as they first appear, NULL included, so a
 * code can index an array. Two keys have one code exactly when SQL does not tell them apart. Once
 * frozen, a coder learns nothing and answers -1 for a key that it has not seen.
 */
package org.geoquilt.operator.key;
