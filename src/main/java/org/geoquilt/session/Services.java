package org.geoquilt.session;

import org.geoquilt.catalog.Catalog;
import org.geoquilt.cluster.control.ControlClient;
import org.geoquilt.cluster.load.Loader;
import org.geoquilt.cluster.query.QueryDriver;

/** The parts of a gateway that all its sessions share. */
public record Services(
    Catalog catalog, QueryDriver driver, Loader loader, ControlClient control, Activity activity) {}
