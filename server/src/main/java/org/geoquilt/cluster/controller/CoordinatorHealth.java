package org.geoquilt.cluster.controller;

import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.geoquilt.metadata.Catalog;
import org.geoquilt.metadata.WriteMark;
import org.geoquilt.metadata.member.Member;
import org.geoquilt.rpc.RpcClient;
import org.geoquilt.rpc.RpcMethod;
import org.geoquilt.rpc.RpcServer;

/**
 * Asks each coordinator whether it helps to commit. The catalog lists one as up for ten seconds
 * after its death, and whoever then stops another loses the quorum.
 */
public final class CoordinatorHealth {
  record Vote(boolean counts) {}

  private static final RpcMethod.Unary<WriteMark, Vote> METHOD =
      new RpcMethod.Unary<>("control/Vote", WriteMark.class, Vote.class);

  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(5);

  private CoordinatorHealth() {}

  /** The predicate says whether this coordinator votes, and its disk has that write. */
  public static void serve(RpcServer server, Predicate<WriteMark> isCurrent) {
    server.serve(METHOD, mark -> new Vote(isCurrent.test(mark)));
  }

  /** All of them. Only those are up that say so now. */
  static List<Member> ask(Catalog catalog, RpcClient client) {
    // A write, which tries the disks of an idle cluster too.
    WriteMark mark = catalog.mark();
    List<Member> listed =
        catalog.members().all().stream()
            .filter(member -> member.role() == Member.Role.COORDINATOR)
            .toList();
    Set<String> up = listed.stream().filter(Member::up).map(Member::name).collect(toSet());
    Map<String, Vote> votes = client.callAll(up, METHOD, mark, ANSWER_LIMIT);
    return listed.stream()
        .map(member -> new Vote(true).equals(votes.get(member.name())) ? member : member.asDown())
        .toList();
  }
}
