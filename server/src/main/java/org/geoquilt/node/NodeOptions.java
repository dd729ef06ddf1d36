package org.geoquilt.node;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Optional;
import org.geoquilt.security.Certificates;

/**
 * What every node is told.
 *
 * @param bind where it listens for other nodes
 * @param advertised where they reach it
 * @param host a label that nodes share if they may fail together
 * @param catalog ZooKeeper's servers, as {@code host:port,host:port}
 * @param certificates without them it takes anybody for a member
 * @param relocation what the operator says of the directory, for this start
 */
public record NodeOptions(
    String name,
    Path directory,
    InetSocketAddress bind,
    HostAndPort advertised,
    String host,
    String catalog,
    Optional<Certificates> certificates,
    Relocation relocation) {}
