package org.geoquilt.storage.layer;

/** The changes of one storage whose versions are in (from, through]. */
public record VersionSpan(long storage, long from, long through) {}
