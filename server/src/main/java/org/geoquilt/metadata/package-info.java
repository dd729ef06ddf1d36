/**
 * What the cluster agrees on: tables, parts, the layout, loads, members and the controller. {@link
 * Catalog} is the way in. This package has the commit, pins, users, sequences and the detection of
 * forks, and rests on these, each of which uses only those before it: {@code zookeeper}, {@code
 * legacy}, {@code entry}, {@code member}, {@code lease}, {@code version}, {@code audit} and {@code
 * label}.
 *
 * <p>Tables and the layout change together, one numbered version after another, each by a single
 * compare-and-set. A pin sees every version committed before it was asked for, and keeps its own
 * from being cleaned up. A node that cannot reach a quorum fails with 58000; it never pins an old
 * version. No row passes through here.
 */
package org.geoquilt.metadata;
