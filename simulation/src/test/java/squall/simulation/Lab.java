package squall.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import squall.api.ActReply;
import squall.api.ActRequest;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Done;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.ReleaseRequest;
import squall.api.RenewReply;
import squall.api.RenewRequest;
import squall.api.Selector;
import squall.api.SubmitReply;
import squall.api.SubmitSweepRequest;
import squall.api.Verb;
import squall.replication.Node;
import squall.rig.check.Evidence;
import squall.simulation.check.Truth;
import squall.simulation.client.Script;
import squall.simulation.client.SimWorker;
import squall.simulation.client.Submission;
import squall.simulation.client.Submission.Receipt;
import squall.simulation.cluster.Reply;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.SimServer;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/** A healthy simulated cluster for a scripted test. The simulation's checks run beneath it. */
final class Lab {
  static final int LEASE_MS = 30_000;
  static final int PROMISED_MS = 60_000;
  static final Script ENDLESS = Script.lasting(Integer.MAX_VALUE);

  final Simulation sim;
  final Stage stage;
  final Truth truth;

  Lab(Setup setup) {
    this(1, setup);
  }

  Lab(long seed, Setup setup) {
    this(new Simulation(seed, setup, null));
  }

  Lab(Simulation sim) {
    this.sim = sim;
    stage = sim.stage();
    truth = sim.truth();
    sim.awaitHealthy();
  }

  Lab(int partitions) {
    this(Setup.standard(partitions));
  }

  Submission<SubmitReply> submission(int count, Script script) {
    int number = sim.submitter().nextNumber();
    List<JobSpec> jobs =
        IntStream.range(0, count).mapToObj(i -> script.job(number, "" + i).build()).toList();
    return Submission.plain(number, jobs);
  }

  /** One submission, and so one partition. */
  List<String> submit(int count, Script script) {
    Submission<SubmitReply> submission = submission(count, script);
    return sim.<Receipt>awaitAnswer(done -> sim.submitter().submit(submission, done)).ids();
  }

  Receipt submitSweep(int total, Script script) {
    return submitSweep(total, script, _ -> {});
  }

  Receipt submitSweep(int total, Script script, Consumer<SubmitSweepRequest.Builder> settings) {
    int number = sim.submitter().nextNumber();
    var array =
        SubmitSweepRequest.newBuilder()
            .setIndexes("1-" + total)
            .setJob(script.job(number, "{index}"));
    settings.accept(array);
    return sim.awaitAnswer(
        done -> sim.submitter().submit(Submission.sweep(number, total, array), done));
  }

  String submit(Script script) {
    return submit(1, script).getFirst();
  }

  /** Submits brief jobs while a condition holds. The list gains the time that each took. */
  List<Long> keepSubmitting(int meanGapMs, BooleanSupplier goesOn) {
    List<Long> tookMs = new ArrayList<>();
    stage.repeat(
        meanGapMs,
        goesOn,
        () -> {
          long sentMs = stage.nowMs();
          sim.submitter()
              .submit(submission(1, Script.lasting(100)), _ -> tookMs.add(stage.nowMs() - sentMs));
        });
    return tookMs;
  }

  SimWorker worker(int slots) {
    return new SimWorker(stage, sim.servers(), slots);
  }

  List<SimWorker> workers(int count, int slots) {
    return Stream.generate(() -> worker(slots)).limit(count).toList();
  }

  /** Workers whose every slot runs an endless job, from several submissions. */
  List<SimWorker> busyWorkers(int count, int slots) {
    List<SimWorker> workers = workers(count, slots);
    IntStream.range(0, slots).forEach(_ -> submit(count, ENDLESS));
    sim.await("full workers", () -> workers.stream().allMatch(w -> w.running() == slots));
    return workers;
  }

  /** How many of the leases that these workers started on are live. */
  long stillHeldBy(List<SimWorker> workers) {
    return workers.stream().flatMap(w -> w.started().stream()).filter(this::isLive).count();
  }

  boolean isLive(Lease lease) {
    Job job = truth.job(lease.getJobId());
    return job.getState() == JobState.JOB_STATE_RUNNING && job.getEpoch() == lease.getEpoch();
  }

  /** How long it takes from now until a condition holds. */
  long msUntil(BooleanSupplier condition) {
    long fromMs = stage.nowMs();
    sim.await("the test's condition", condition);
    return stage.nowMs() - fromMs;
  }

  List<SimServer> servers() {
    return sim.servers().all();
  }

  SimServer leaderOf(int partition) {
    sim.await("a leader", () -> sim.servers().leaderOf(partition).isPresent());
    return sim.servers().leaderOf(partition).orElseThrow();
  }

  SimServer anyBut(SimServer server) {
    return servers().stream().filter(other -> !other.equals(server)).findFirst().orElseThrow();
  }

  static Node node(SimServer server) {
    return requireNonNull(server.process()).node();
  }

  /** One try, at one server. */
  <T> Reply<T> callAt(SimServer server, Wire.Call<T> call) {
    return sim.awaitAnswer(done -> sim.wire().call(server, call, done));
  }

  void act(Verb verb, Selector.Builder target, int priority) {
    ActRequest request =
        ActRequest.newBuilder().setVerb(verb).setSelector(target).setPriority(priority).build();
    var _ = sim.<ActReply>ask((front, caller) -> front.jobs().act(request, caller)).value();
  }

  Status.Code code(Wire.Call<Done> report) {
    return sim.ask(report).code();
  }

  Job job(String id) {
    return sim.ask(getJob(id)).value();
  }

  List<Lease> lease(int slots) {
    return sim.ask(acquire(slots)).value().getLeasesList();
  }

  static Wire.Call<Job> getJob(String id) {
    return (front, caller) ->
        front.jobs().getJob(JobRequest.newBuilder().setId(id).build(), caller);
  }

  static Wire.Call<LeaseReply> acquire(int slots) {
    LeaseRequest request = LeaseRequest.newBuilder().setWorker("by-hand").setSlots(slots).build();
    return (front, caller) -> front.leases().acquire(request, caller);
  }

  static Wire.Call<RenewReply> renew(Lease lease) {
    return renew(lease, RenewRequest.newBuilder());
  }

  static Wire.Call<RenewReply> renew(Lease lease, RenewRequest.Builder rest) {
    LeaseRef.Builder ref =
        LeaseRef.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch());
    RenewRequest request = rest.addLeases(ref).build();
    return (front, caller) -> front.leases().renew(request, caller);
  }

  static Wire.Call<Done> save(Lease lease, long sequence, String data) {
    CheckpointRequest request =
        CheckpointRequest.newBuilder()
            .setId(lease.getJobId())
            .setEpoch(lease.getEpoch())
            .setSequence(sequence)
            .setData(ByteString.copyFromUtf8(data))
            .build();
    return (front, caller) -> front.leases().saveCheckpoint(request, caller);
  }

  static Wire.Call<Done> complete(Lease lease, int exitCode) {
    CompleteRequest request =
        CompleteRequest.newBuilder()
            .setId(lease.getJobId())
            .setEpoch(lease.getEpoch())
            .setExitCode(exitCode)
            .setOutput(Evidence.output(lease.getJobId(), lease.getEpoch(), exitCode))
            .build();
    return (front, caller) -> front.leases().complete(request, caller);
  }

  static Wire.Call<Done> release(Lease lease) {
    ReleaseRequest request =
        ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch()).build();
    return (front, caller) -> front.leases().release(request, caller);
  }

  /** Lets every job end, and makes the simulation's last checks. */
  void finish() {
    sim.awaitEnd();
    sim.verify();
  }
}
