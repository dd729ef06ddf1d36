/**
 * The controller: one elected coordinator that places tiles, repairs replicas, compacts parts and
 * cleans up.
 *
 * <p>It compares the catalog with what the workers say they hold, and acts on the difference. The
 * decisions are pure functions ({@code EligibleWorkers}, {@code RepairPlan}, {@code Cutover},
 * {@code GarbageCollection}), every action may be repeated, and nothing is recorded about work in
 * progress. So a controller may die at any moment, and the next one simply looks again.
 *
 * <p>Always: the catalog changes only if it merely adds replicas, or at least two of those that it
 * then names hold every part concerned, and a worker gives up committed rows only when all their
 * replicas hold them.
 */
package org.geoquilt.cluster.controller;
