package org.geoquilt.cluster.dispatch;

/** On whose behalf a query runs. It goes with every task, delegated ones included. */
public record Principal(String user) {}
