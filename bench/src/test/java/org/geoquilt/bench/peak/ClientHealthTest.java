package org.geoquilt.bench.peak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClientHealthTest {
  @Test
  void testReadsOnlyTheCountersOfTcp() {
    List<String> lines =
        List.of(
            "Tcp: MaxConn OutSegs RetransSegs",
            "Tcp: -1 5000000000 7",
            "Udp: OutSegs",
            "Udp: 3",
            "TcpExt: TCPTimeouts",
            "TcpExt: 2");

    assertThat(ClientHealth.parseCounters(lines))
        .isEqualTo(
            Map.of(
                "MaxConn", -1L, "OutSegs", 5_000_000_000L, "RetransSegs", 7L, "TCPTimeouts", 2L));
  }
}
