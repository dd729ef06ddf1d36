/**
 * The questions beside Atlas's ten, on the same tables: their answers, and what each costs at the
 * busiest node.
 */
package org.geoquilt.bench.questions;
