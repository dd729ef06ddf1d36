/**
 * What the nodes do together. A query runs through {@code gateway}, {@code dispatch} and {@code
 * worker}, guided by {@code health}. A load runs through {@code write} and {@code replication}. In
 * the background, {@code controller} keeps the replicas in order and {@code warmup} prepares a
 * worker.
 */
package org.geoquilt.cluster;
