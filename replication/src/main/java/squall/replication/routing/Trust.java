package squall.replication.routing;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.Waiver;
import squall.replication.peers.Roster;
import squall.replication.recovery.SyncWatermarks;
import squall.replication.wire.Report;
import squall.replication.wire.Vouch;

/**
 * Carries an operator's word that a server's disk is not an old copy to that server. It needs no
 * majority, and holds only for the polls that are under way there. Any thread may call.
 */
public final class Trust {
  private static final String SERVICE = "trust";
  private static final long TIMEOUT_MS = 3000;

  private final Roster roster;
  private final Services services;
  private final ReplicaGroups groups;
  private final SyncWatermarks marks;

  public Trust(
      Loop control, Roster roster, Services services, ReplicaGroups groups, SyncWatermarks marks) {
    this.roster = roster;
    this.services = services;
    this.groups = groups;
    this.marks = marks;
    services.serve(
        SERVICE, control, (body, reply) -> reply.accept(ByteString.copyFromUtf8(accept(body))));
  }

  /** Whether a server with these replicas has no data that one could vouch for. */
  public static boolean empty(List<Report> reports) {
    return !reports.isEmpty() && reports.stream().noneMatch(Report::getHoldsData);
  }

  /** Whether a server with these replicas is known to have lost data. */
  public static boolean old(List<Report> reports) {
    return reports.stream().anyMatch(Report::getDiskIsOld);
  }

  public void grant(String server, Set<Waiver> waivers, Consumer<Answer> callback) {
    if (!roster.admitted(roster.self())) {
      callback.accept(new Answer.Unknown(roster.outsider()));
      return;
    } else if (roster.admitted(server) && !roster.reachable(server)) {
      callback.accept(
          new Answer.Refused(
              "Server " + server + " cannot be reached. Only a running server can be trusted."));
      return;
    }
    services.call(
        server,
        SERVICE,
        Vouch.newBuilder()
            .setMoved(waivers.contains(Waiver.MOVED))
            .setAcceptLoss(waivers.contains(Waiver.LOSS))
            .build()
            .toByteString(),
        TIMEOUT_MS,
        answer ->
            callback.accept(
                answer instanceof Answer.Value(ByteString refusal) && !refusal.isEmpty()
                    ? new Answer.Refused(refusal.toStringUtf8())
                    : answer));
  }

  /** Returns the reason for a refusal, or nothing. */
  private String accept(ByteString body) {
    Vouch vouch;
    try {
      vouch = Vouch.parseFrom(body);
    } catch (InvalidProtocolBufferException e) {
      return "The request cannot be read: " + e.getMessage();
    }
    List<Report> reports = groups.reports();
    String refusal = "The disk of server " + roster.self();
    List<String> absent = absent(reports);
    boolean wentBack = reports.stream().anyMatch(Report::hasMissing);
    Optional<String> estranged = roster.anyEstranged();
    if (estranged.isPresent()) {
      return ("Server %s is running, and may have later data, though this one cannot talk with it."
              + " See `squall cluster status`.")
          .formatted(estranged.get());
    } else if (empty(reports)) {
      return refusal + " is empty, so it cannot be trusted. See `squall cluster status`.";
    } else if (old(reports) && !absent.isEmpty()) {
      // Its history would part from the new one, and could pass for the later.
      return refusal
          + (" lacks data that it had before its last start, so it cannot be trusted. Server %1$s"
                  + " may have that data: start it, or restart it if it hangs. If it is gone for"
                  + " good: `squall cluster remove %1$s --lost`.")
              .formatted(absent.getFirst());
    } else if (old(reports) && !vouch.getAcceptLoss()) {
      return refusal
          + " lacks data that it had before its last start, so it cannot be trusted. See `squall"
          + " cluster status`. To go on although acknowledged work may be lost, add --accept-loss.";
    } else if (wentBack && !vouch.getAcceptLoss()) {
      return refusal
          + " lacks acknowledged work, so it cannot be trusted. See `squall cluster status`. To go"
          + " on without that work, add --accept-loss.";
    } else if (marks.moved() && !vouch.getMoved()) {
      return refusal
          + " last ran on another machine or from another folder. A copy that started there could"
          + " lose acknowledged work. Destroy that copy or reboot that machine, then add --moved.";
    }
    boolean knowsWhichGroups = old(reports) || reports.stream().anyMatch(Report::getOutvoted);
    if (wentBack || (vouch.getAcceptLoss() && !knowsWhichGroups)) {
      // Any of its groups may have gone back, whether or not a caller has shown it yet.
      groups.giveUpMissingWork();
    }
    groups.trustDisk(vouch.getAcceptLoss());
    return "";
  }

  /** Those out of reach, and those that send pulses but leave a poll of an old copy unanswered. */
  private List<String> absent(List<Report> reports) {
    Stream<String> silent =
        reports.stream()
            .filter(it -> it.getDiskIsOld() && (it.getPolling() || it.getSetBackCount() > 0))
            .flatMap(it -> it.getWaitsForList().stream());
    return Stream.concat(roster.names().stream().filter(it -> !roster.reachable(it)), silent)
        .filter(it -> !roster.lost(it))
        .toList();
  }
}
