/**
 * Fuzzing of everything that reads bytes from outside. {@code fuzz/run} drives a {@link Target}
 * with Jazzer, and {@code FindingsTest} replays what that has found.
 */
package org.geoquilt.fuzz;
