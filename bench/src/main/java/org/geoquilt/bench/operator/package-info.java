/** Benchmarks of the relational operators: their cost per row, and queries larger than memory. */
package org.geoquilt.bench.operator;
