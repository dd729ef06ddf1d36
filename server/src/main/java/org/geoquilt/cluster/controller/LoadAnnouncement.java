package org.geoquilt.cluster.controller;

import org.geoquilt.tiling.sampling.Sample;

/**
 * Rows that a load is about to write.
 *
 * @param load the id of its lease
 */
record LoadAnnouncement(long load, Sample rows) {}
