/**
 * Verdant Atlas, the benchmark of the main job: four heavily skewed tables, and ten queries.
 *
 * <p>A row depends only on the scale, the seed and its id, on every machine.
 */
package org.geoquilt.bench.atlas;
