package squall.server.renting;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import squall.api.Group;
import squall.api.GroupMachine;
import squall.api.Hello;
import squall.api.Limits;
import squall.api.SetupFailure;
import squall.api.WaitingJobs;
import squall.replication.Cluster;
import squall.server.FrontParts;
import squall.server.board.QueueView;
import squall.server.fleet.Freshness;
import squall.server.fleet.Recent;
import squall.server.fleet.Survey;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.proto.GroupPart;
import squall.server.proto.GroupQuestion;

/** Describes the machines and the waiting jobs to the autoscaler of one group of machines. */
public final class MachineGroups {
  private static final String LABEL = "group";
  private static final int MAX_KINDS = 200;
  private static final int MAX_MACHINES_BYTES = Limits.REPLY_BYTES / 4;

  private final FrontParts parts;
  private final Sessions sessions;
  private final Survey<GroupQuestion, GroupPart> survey;
  private final Recent<Boolean, List<WaitingJobs>> demand;

  public MachineGroups(FrontParts parts, Sessions sessions) {
    this.parts = parts;
    this.sessions = sessions;
    demand =
        new Recent<>(
            parts.loop(), sessions, mayStart -> mayStart ? Demand.of(parts.board()) : List.of());
    Recent<GroupQuestion, GroupPart> own = new Recent<>(parts.loop(), sessions, this::ownPart);
    survey = new Survey<>(parts, "group", GroupQuestion.parser(), GroupPart.parser(), own);
  }

  static boolean isMember(Session session, String group) {
    return group.equals(session.hello().getLabelsMap().get(LABEL));
  }

  public CompletableFuture<Group> describe(String name) {
    return Freshness.refreshBoard(parts).thenCompose(complete -> describe(name, complete));
  }

  private CompletableFuture<Group> describe(String name, boolean heardAll) {
    return demand
        .apply(
            !parts.board().braked()
                && !parts.board().allStoppedForDisks()
                && parts.memory().startedShortage() == null)
        .thenCompose(
            waiting -> {
              List<String> keys =
                  waiting.stream().map(WaitingJobs::getSetupKey).distinct().toList();
              return survey
                  .ask(GroupQuestion.newBuilder().setName(name).addAllSetupKeys(keys).build())
                  .thenApply(results -> merge(results, waiting, heardAll));
            });
  }

  /** A machine that has missed a renewal is listed too, as it may still hold its jobs. */
  private GroupPart ownPart(GroupQuestion question) {
    GroupPart.Builder part = GroupPart.newBuilder();
    Set<String> keys = Set.copyOf(question.getSetupKeysList());
    Multiset<Hello> kinds = LinkedHashMultiset.create();
    Map<String, Integer> passes = new HashMap<>();
    Map<String, Integer> failures = new HashMap<>();
    long bytes = 0;
    for (Session session : sessions.all().toList()) {
      boolean isMember = isMember(session, question.getName());
      GroupMachine machine = machine(session, isMember);
      bytes += machine.getSerializedSize();
      if (bytes > MAX_MACHINES_BYTES) {
        part.setIncomplete(true);
        break;
      }
      part.addMachines(machine);
      if (isMember) {
        kinds.add(session.pull().kind());
        for (String key : session.status().getPassedSetupsList()) {
          count(key, keys, passes);
        }
        for (SetupFailure failure : session.status().getFailedSetupsList()) {
          count(failure.getSetupKey(), keys, failures);
        }
      }
    }
    return part.addAllKinds(commonest(kinds))
        .putAllSetupPasses(passes)
        .putAllSetupFailures(failures)
        .build();
  }

  private static void count(String key, Set<String> asked, Map<String, Integer> machines) {
    if (asked.contains(key)) {
      machines.merge(key, 1, Integer::sum);
    }
  }

  private static GroupMachine machine(Session session, boolean isMember) {
    return GroupMachine.newBuilder()
        .setName(session.hello().getWorker())
        .setBusySlots(session.status().getBusySlots())
        .setSetupSlots(session.status().getSetupSlots())
        .setProgress(session.status().getProgress())
        .setOutside(!isMember)
        .build();
  }

  private static List<Hello> commonest(Multiset<Hello> kinds) {
    return Multisets.copyHighestCountFirst(kinds).elementSet().stream().limit(MAX_KINDS).toList();
  }

  private Group merge(
      Survey.Results<GroupPart> results, List<WaitingJobs> waiting, boolean heardAll) {
    Collection<GroupPart> answers = results.answers().values();
    List<String> unreachable =
        parts.cluster().members().stream()
            .filter(member -> !member.reachable())
            .map(Cluster.Member::name)
            .filter(results.silent()::contains)
            .toList();
    Group.Builder group =
        Group.newBuilder()
            .setRunningSlots(
                parts.board().queues().stream().mapToLong(QueueView::runningSlots).sum())
            .addAllUnreachableServers(unreachable)
            .setIncomplete(!heardAll || unreachable.size() < results.silent().size());
    Multiset<Hello> kinds = LinkedHashMultiset.create();
    long bytes = 0;
    for (GroupPart part : answers) {
      kinds.addAll(part.getKindsList());
      bytes += part.getMachinesList().stream().mapToLong(GroupMachine::getSerializedSize).sum();
      if (bytes <= MAX_MACHINES_BYTES) {
        group.addAllMachines(part.getMachinesList());
      }
      group.setIncomplete(
          group.getIncomplete() || part.getIncomplete() || bytes > MAX_MACHINES_BYTES);
    }
    waiting.forEach(jobs -> group.addWaiting(withSetupCounts(jobs, answers)));
    return group.addAllKinds(commonest(kinds)).build();
  }

  private static WaitingJobs withSetupCounts(WaitingJobs jobs, Collection<GroupPart> answers) {
    String key = jobs.getSetupKey();
    return jobs.toBuilder()
        .setSetupPasses(
            answers.stream().mapToInt(part -> part.getSetupPassesOrDefault(key, 0)).sum())
        .setSetupFailures(
            answers.stream().mapToInt(part -> part.getSetupFailuresOrDefault(key, 0)).sum())
        .build();
  }
}
