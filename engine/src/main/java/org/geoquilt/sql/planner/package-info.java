/**
 * Statements to logical plans: {@link Planner} binds tables and parameters, and drives the parser,
 * the analyzer and the translator.
 *
 * <p>All that it knows of the database comes from a {@link NameEnvironment}. Join order,
 * distribution and pruning are left to the optimiser.
 */
package org.geoquilt.sql.planner;
