package squall.simulation;

import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.UNAVAILABLE;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static squall.simulation.Lab.ENDLESS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.api.Counts;
import squall.api.FollowReply;
import squall.api.FollowRequest;
import squall.api.GetJobsReply;
import squall.api.GetJobsRequest;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.Selector;
import squall.api.SubmitReply;
import squall.api.Sweep;
import squall.platform.sim.Host.Crash;
import squall.replication.ClusterView;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Steerer;
import squall.simulation.client.Submission;
import squall.simulation.client.Submission.Receipt;
import squall.simulation.cluster.Reply;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;
import squall.simulation.cluster.Wire;

/** What submitters, readers and cancellers are told when answers are lost, or calls race. */
final class ClientsTest {
  @Test
  void aSubmissionWhoseReplyWasLostIsRepeatedElsewhereAfterAFailover() {
    Lab lab = new Lab(1);
    Submission<SubmitReply> submission = lab.submission(5, ENDLESS);
    SimServer leader = lab.leaderOf(0);
    Wire deaf = new Wire(lab.stage, lab.sim.servers());
    List<Reply<SubmitReply>> first = new ArrayList<>();
    deaf.back().shut();
    deaf.call(leader, submission.call(), first::add);
    lab.sim.await("the commit", () -> lab.truth.submitted() == 5);

    leader.crash(Crash.POWER_LOSS, 60_000);
    Reply<SubmitReply> repeat = lab.sim.ask(submission.call());
    deaf.back().open();

    assertThat(repeat.value()).isEqualTo(first.getFirst().value());
    assertThat(lab.sim.ask(submission.altered()).code()).isEqualTo(FAILED_PRECONDITION);
    assertThat(lab.truth.submitted()).isEqualTo(5);
  }

  @Test
  void fiftyClientsThatSendOneKeyAtOnceAllGetTheOneJob() {
    Lab lab = new Lab(3);
    Submission<SubmitReply> submission = lab.submission(1, ENDLESS);
    List<SubmitReply> replies = new ArrayList<>();

    IntStream.range(0, 50)
        .forEach(_ -> lab.sim.wire().call(submission.call(), reply -> replies.add(reply.value())));
    lab.sim.runFor(1_000);

    assertThat(replies).hasSize(50).containsOnly(replies.getFirst());
    assertThat(lab.truth.submitted()).isOne();
  }

  @Test
  void whileOnePartitionIsDownReadsOfItAreUnavailableRatherThanWrong() {
    Lab lab = new Lab(Setup.standard(5).withServers(5));
    Receipt sweep = lab.submitSweep(2_000, ENDLESS);
    String id = sweep.ids().getLast();
    SimServer survivor = takeMajorityDown(lab, lab.truth.partitionOf(id));
    Selector all = Selector.newBuilder().setId(sweep.sweep()).build();
    var jobs = GetJobsRequest.newBuilder().addIds(id).build();
    var counters = GetSweepRequest.newBuilder().setId(sweep.sweep()).build();
    var waiting = FollowRequest.newBuilder().setSelector(Selector.newBuilder().setId(id)).build();

    List<Reply<?>> replies =
        List.of(
            lab.callAt(survivor, Lab.getJob(id)),
            lab.<GetJobsReply>callAt(
                survivor, (front, caller) -> front.jobs().getJobs(jobs, caller)),
            lab.<Sweep>callAt(survivor, (front, caller) -> front.jobs().getSweep(counters, caller)),
            lab.<Counts>callAt(survivor, (front, caller) -> front.jobs().count(all, caller)),
            lab.<FollowReply>callAt(
                survivor, (front, caller) -> front.jobs().follow(waiting, caller)));

    assertThat(replies).extracting(Reply::code).containsOnly(UNAVAILABLE);
  }

  /** The history holds each cancel's reply against the job's one final state. */
  @Test
  void tenThousandCancelsThatRaceWithGrantsAndResultsEachLeaveOneFinalState() {
    Lab lab = new Lab(3);
    List<SimWorker> workers = lab.workers(3, 64);
    Steerer steerer = new Steerer(lab.stage, lab.sim.wire(), lab.sim.submitter());
    lab.sim.runFor(1_000);
    List<String> ids = new ArrayList<>();
    for (int wave = 0; wave < 100; wave++) {
      List<String> fresh = lab.submit(100, wave % 4 == 0 ? ENDLESS : Script.lasting(10));
      fresh.forEach(id -> lab.stage.after(lab.stage.between(0, 50), () -> steerer.cancel(id)));
      ids.addAll(fresh);
      lab.sim.runFor(100);
    }
    lab.finish();
    lab.sim.runFor(2_000);

    assertThat(ids.stream().map(lab.truth::job).map(ClientsTest::fate).collect(toSet()))
        .containsExactlyInAnyOrder(
            "JOB_STATE_CANCELLED at 0", "JOB_STATE_CANCELLED at 1", "JOB_STATE_SUCCEEDED at 1");
    assertThat(workers).allMatch(worker -> worker.running() == 0);
  }

  private static String fate(Job job) {
    return job.getState() + " at " + job.getEpoch();
  }

  /** Returns the one replica that is left. */
  private static SimServer takeMajorityDown(Lab lab, int partition) {
    ClusterView view =
        lab.sim.awaitAnswer(done -> Lab.node(lab.leaderOf(partition)).status(Runnable::run, done));
    List<String> voters = view.partitions().get(partition).voters();
    List<SimServer> replicas =
        lab.servers().stream().filter(s -> voters.contains(s.name())).toList();
    replicas.subList(1, 3).forEach(server -> server.crash(Crash.SILENT, 600_000));
    return replicas.getFirst();
  }
}
