/**
 * Rewrite rules, and the analyses of conditions that they share.
 *
 * <p>Each rule is pure and returns a plan with the same rows and columns. None moves, copies or
 * merges an expression unless {@code Determinism} allows it.
 */
package org.geoquilt.optimizer.rule;
