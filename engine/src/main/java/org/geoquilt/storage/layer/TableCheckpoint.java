package org.geoquilt.storage.layer;

/**
 * The controller's order to take a table's committed changes into synced layers, so that the
 * catalog can forget them. It is safe to obey however late.
 *
 * @param log may be abridged
 * @param horizon no snapshot will be read in which the table's last change is older than this
 */
public record TableCheckpoint(ChangeLog log, long horizon) {}
