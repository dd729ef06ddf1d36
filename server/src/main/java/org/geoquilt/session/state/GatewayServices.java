package org.geoquilt.session.state;

import org.geoquilt.cluster.controller.ControlClient;
import org.geoquilt.cluster.gateway.QueryDriver;
import org.geoquilt.cluster.lock.GatewayLocks;
import org.geoquilt.cluster.write.LoadFactory;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.security.LoginThrottle;
import org.geoquilt.session.activity.Backends;

/** The parts of a gateway that all its sessions share. */
public record GatewayServices(
    Catalog catalog,
    QueryDriver driver,
    LoadFactory loader,
    GatewayLocks locks,
    ControlClient control,
    StatementObserver activity,
    Backends backends,
    LoginThrottle logins,
    TemporaryTableSweeper sweeper) {}
