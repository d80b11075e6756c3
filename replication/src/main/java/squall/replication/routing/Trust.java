package squall.replication.routing;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.peers.Roster;
import squall.replication.wire.Report;

/**
 * Carries an operator's word that a server's disk is not an old copy to that server. It needs no
 * majority, and holds only for the polls that are under way there. Any thread may call.
 */
public final class Trust {
  private static final String SERVICE = "trust";
  private static final long TIMEOUT_MS = 3000;

  private final Roster roster;
  private final Services services;
  private final Groups groups;

  public Trust(Loop control, Roster roster, Services services, Groups groups) {
    this.roster = roster;
    this.services = services;
    this.groups = groups;
    services.serve(SERVICE, control, (_, reply) -> reply.accept(ByteString.copyFromUtf8(accept())));
  }

  /** Why nobody can vouch for the disk of a server with these replicas. Empty if one can. */
  public static String objection(List<Report> reports) {
    if (reports.stream().anyMatch(Report::getDiskIsOld)) {
      return "lacks data that it had before its last start";
    }
    boolean empty = !reports.isEmpty() && reports.stream().noneMatch(Report::getHoldsData);
    return empty ? "is empty" : "";
  }

  public void grant(String server, Consumer<Answer> callback) {
    if (roster.admitted(server) && !roster.reachable(server)) {
      callback.accept(
          new Answer.Refused(
              "Server " + server + " cannot be reached. Only a running server can be trusted."));
      return;
    }
    services.call(
        server,
        SERVICE,
        ByteString.EMPTY,
        TIMEOUT_MS,
        answer ->
            callback.accept(
                answer instanceof Answer.Value(ByteString refusal) && !refusal.isEmpty()
                    ? new Answer.Refused(refusal.toStringUtf8())
                    : answer));
  }

  /** Returns the reason for a refusal, or nothing. */
  private String accept() {
    String objection = objection(groups.reports());
    if (objection.isEmpty()) {
      groups.trustDisk();
      return "";
    }
    return "The disk of server %s %s, so it cannot be trusted. See `squall cluster status`."
        .formatted(roster.self(), objection);
  }
}
