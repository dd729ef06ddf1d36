package org.geoquilt.metadata.zookeeper;

import static java.util.stream.Collectors.joining;

import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The coordinators, numbered from 1, by the addresses at which they serve calls. Each one's
 * ZooKeeper server uses the next three ports: for clients, for its peers, and for elections.
 */
public record Ensemble(List<HostAndPort> addresses) {
  /** How many ports in a row a coordinator takes. */
  public static final int PORTS = 4;

  public Ensemble {
    addresses = List.copyOf(addresses);
    if (addresses.isEmpty() || !addresses.stream().allMatch(HostAndPort::hasPort)) {
      throw new IllegalArgumentException("list the coordinators as host:port,host:port,...");
    }
  }

  public static Ensemble parse(String list) {
    return new Ensemble(List.of(list.split(",")).stream().map(HostAndPort::fromString).toList());
  }

  public int size() {
    return addresses.size();
  }

  public HostAndPort address(int number) {
    return addresses.get(number - 1);
  }

  /** With one address changed, as its own server sees it. */
  public Ensemble with(int number, HostAndPort address) {
    List<HostAndPort> changed = new ArrayList<>(addresses);
    changed.set(number - 1, address);
    return new Ensemble(changed);
  }

  /** What a ZooKeeper client connects to. */
  public String servers() {
    return addresses.stream().map(address -> after(address, 1).toString()).collect(joining(","));
  }

  /** Returns the {@link #servers}, beginning with this one. */
  public String serversFrom(int number) {
    List<HostAndPort> rotated = new ArrayList<>(addresses);
    Collections.rotate(rotated, 1 - number);
    return new Ensemble(rotated).servers();
  }

  public String server(int number) {
    return after(address(number), 1).toString();
  }

  /** As ZooKeeper's configuration lists a server. */
  String peer(int number) {
    return after(address(number), 2) + ":" + after(address(number), 3).getPort();
  }

  private static HostAndPort after(HostAndPort address, int ports) {
    return HostAndPort.fromParts(address.getHost(), address.getPort() + ports);
  }

  @Override
  public String toString() {
    return addresses.stream().map(HostAndPort::toString).collect(joining(","));
  }
}
