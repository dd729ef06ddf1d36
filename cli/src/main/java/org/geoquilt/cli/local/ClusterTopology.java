package org.geoquilt.cli.local;

import static java.util.stream.Collectors.joining;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.geoquilt.metadata.zookeeper.Ensemble;
import org.geoquilt.node.Coordinator;
import org.geoquilt.node.command.ClientPorts;
import org.geoquilt.security.Accounts;

/**
 * The nodes of a cluster on one machine, and their ports. Ports are chosen once, upwards from a
 * little above the gateways' and past any that are taken, and then kept.
 *
 * @param port where the first gateway takes clients
 * @param gatewayPorts where the gateways take calls; none yet in a directory of release 0.1
 * @param zones among how many host labels the workers are dealt, by turns
 */
public record ClusterTopology(
    int port, Ensemble ensemble, List<Integer> workerPorts, List<Integer> gatewayPorts, int zones) {
  static final String LOOPBACK = "127.0.0.1";

  private static final String SECOND_LOOPBACK = "127.0.0.2";
  private static final int MAX_COORDINATORS = 9;

  private static final int LAST_PORT = 65_535;

  public ClusterTopology {
    if (zones < 1) {
      throw new IllegalArgumentException("--zones must be at least 1");
    }
  }

  static ClusterTopology create(int port, int coordinators, IntPredicate free) {
    if (coordinators < 1 || coordinators > MAX_COORDINATORS || coordinators % 2 == 0) {
      throw new IllegalArgumentException("--coordinators must be 1, 3, 5, 7 or 9");
    }
    for (int gateway = port; gateway < port + coordinators; gateway++) {
      if (!free.test(gateway)) {
        throw new IllegalStateException("port " + gateway + " is taken; choose another --port");
      }
    }
    List<HostAndPort> addresses = new ArrayList<>();
    int next = port + 2 * consoleOffset(coordinators);
    while (addresses.size() < coordinators) {
      int first = firstFree(next, Ensemble.PORTS, free);
      addresses.add(HostAndPort.fromParts(LOOPBACK, first));
      next = first + Ensemble.PORTS;
    }
    return new ClusterTopology(port, new Ensemble(addresses), List.of(), List.of(), 1);
  }

  private static int consoleOffset(int coordinators) {
    return Math.max(ClientPorts.CONSOLE_OFFSET, coordinators);
  }

  /** The first gateway's; the others follow. */
  private int consolePort() {
    return port + consoleOffset(ensemble.size());
  }

  String consoleAddress() {
    return LOOPBACK + ":" + consolePort();
  }

  /** With at least so many workers, and a gateway for each coordinator. */
  ClusterTopology grownTo(int workers, IntPredicate free) {
    List<Integer> ports = new ArrayList<>(workerPorts);
    int afterCoordinators = ensemble.addresses().getLast().getPort() + Ensemble.PORTS;
    while (ports.size() < workers) {
      ports.add(
          firstFree(
              ports.isEmpty() ? afterCoordinators : ports.getLast() + 1,
              1,
              free.and(this::isUnassigned)));
    }
    List<Integer> gateways = new ArrayList<>(gatewayPorts);
    while (gateways.size() < ensemble.size()) {
      gateways.add(
          firstFree(
              port,
              1,
              each ->
                  isUnassigned(each)
                      && !ports.contains(each)
                      && !gateways.contains(each)
                      && free.test(each)));
    }
    return new ClusterTopology(port, ensemble, ports, gateways, zones);
  }

  ClusterTopology withZones(int count) {
    return new ClusterTopology(port, ensemble, workerPorts, gatewayPorts, count);
  }

  private boolean isUnassigned(int other) {
    return !isAmong(other, port, ensemble.size())
        && !isAmong(other, consolePort(), ensemble.size())
        && !gatewayPorts.contains(other)
        && ensemble.addresses().stream()
            .noneMatch(first -> isAmong(other, first.getPort(), Ensemble.PORTS));
  }

  private static boolean isAmong(int port, int first, int count) {
    return port >= first && port < first + count;
  }

  private static int firstFree(int from, int count, IntPredicate free) {
    return IntStream.rangeClosed(from, LAST_PORT - count)
        .filter(first -> IntStream.range(first, first + count).allMatch(free))
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("no free ports above " + from));
  }

  public List<String> coordinators() {
    return IntStream.rangeClosed(1, ensemble.size()).mapToObj(Coordinator::name).toList();
  }

  public List<String> workers() {
    return IntStream.rangeClosed(1, workerPorts.size()).mapToObj(k -> "worker-" + k).toList();
  }

  public List<String> gateways() {
    return IntStream.rangeClosed(1, gatewayPorts.size()).mapToObj(k -> "gateway-" + k).toList();
  }

  public List<String> nodes() {
    return Stream.of(coordinators(), gateways(), workers()).flatMap(List::stream).toList();
  }

  /** The command that runs a node, without its directory. */
  List<String> arguments(String node) {
    int coordinator = coordinators().indexOf(node);
    int gateway = gateways().indexOf(node);
    String own;
    if (coordinator >= 0) {
      own = "coordinator --number %d --port 0".formatted(coordinator + 1);
    } else if (gateway >= 0) {
      own =
          "gateway --name %s --bind %s:%d --port %d --console-port %d"
              .formatted(
                  node,
                  LOOPBACK,
                  gatewayPorts.get(gateway),
                  port + gateway,
                  consolePort() + gateway);
    } else {
      int worker = workers().indexOf(node);
      own = "worker --name %s --bind %s:%d".formatted(node, LOOPBACK, workerPorts.get(worker));
      if (zones > 1) {
        own += " --host-label zone-" + (worker % zones + 1);
      }
    }
    return List.of(
        (own + " --monitor " + monitor(node) + " --coordinators " + ensemble).split(" "));
  }

  /** The node's own port, on another address: a thousand workers then need no more ports. */
  public HostAndPort monitor(String node) {
    int coordinator = coordinators().indexOf(node);
    int gateway = gateways().indexOf(node);
    if (coordinator >= 0) {
      return HostAndPort.fromParts(SECOND_LOOPBACK, ensemble.address(coordinator + 1).getPort());
    }
    return HostAndPort.fromParts(
        SECOND_LOOPBACK, gateway >= 0 ? port + gateway : workerPorts.get(workers().indexOf(node)));
  }

  /** Those that lead libpq to the gateways. */
  Map<String, String> variables() {
    return Map.of(
        "PGHOST",
        coordinators().stream().map(_ -> LOOPBACK).collect(joining(",")),
        "PGPORT",
        commas(IntStream.range(port, port + ensemble.size()).boxed().toList()),
        "PGUSER",
        Accounts.FIRST_ADMINISTRATOR,
        "PGDATABASE",
        "geoquilt");
  }

  String toProperties() {
    return "format=1%nport=%d%ncoordinators=%s%nworkers=%s%ngateways=%s%nzones=%d%n"
        .formatted(port, ensemble, commas(workerPorts), commas(gatewayPorts), zones);
  }

  private static String commas(List<Integer> numbers) {
    return numbers.stream().map(String::valueOf).collect(joining(","));
  }

  static Optional<ClusterTopology> read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    Properties saved = new Properties();
    try (Reader reader = Files.newBufferedReader(file)) {
      saved.load(reader);
    }
    // Release 0.1 wrote the same without saying so. People may edit it, so it has no checksum.
    if (!saved.getProperty("format", "1").equals("1")) {
      throw new IOException("a later release of Geoquilt wrote " + file);
    }
    return Optional.of(
        new ClusterTopology(
            Integer.parseInt(saved.getProperty("port")),
            Ensemble.parse(saved.getProperty("coordinators")),
            numbers(saved.getProperty("workers")),
            numbers(saved.getProperty("gateways", "")),
            Integer.parseInt(saved.getProperty("zones", "1"))));
  }

  private static List<Integer> numbers(String commas) {
    return Arrays.stream(commas.split(","))
        .filter(each -> !each.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }
}
