package org.geoquilt.cluster.dispatch;

import java.util.Map;

/** What all tasks of one dispatch have in common, encoded as in a {@link Task}. */
record TaskTemplate(byte[] plan, Map<Long, byte[]> tables, boolean narrow, long queryCpuNanos) {}
