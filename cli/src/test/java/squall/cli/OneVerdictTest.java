package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Ability;
import squall.api.CompleteRequest;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.Lease;
import squall.api.LeaseRequest;
import squall.api.LeasesGrpc;
import squall.api.OweRequest;
import squall.api.OwedCase;
import squall.api.ReleaseRequest;
import squall.api.Selector;
import squall.cli.exports.ExportedJobs;
import squall.cli.testing.TestCluster;
import squall.client.JobStates;
import squall.client.SquallClient;

/** Every way to ask for a verdict gives the same one. The test is the cluster's only worker. */
@Timeout(180)
@SuppressWarnings("NullAway.Init")
class OneVerdictTest {
  private static final int TESTS = 3;
  private static final int SKIP = 77;

  private static TestCluster cluster;
  private static SquallClient client;
  private static Desk desk;
  private static int queues;

  @TempDir private Path dir;
  private String queue;

  @BeforeAll
  static void start(@TempDir Path home) {
    cluster = TestCluster.start(home, "--server-count=1", "--workers=0", "--lease=10m");
    client = cluster.connect();
    desk = new Desk(Map.of("SQUALL_CLUSTER", home.toString()));
  }

  @AfterAll
  static void stop() {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void takeAQueue() {
    queue = "q" + ++queues;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void allWaysAgreeOnARandomFamily(int seed) throws Exception {
    Random random = new Random(seed * 7_919L);
    List<String> family = new ArrayList<>(List.of(ok(submit(TESTS))));
    take(TESTS).forEach(lease -> complete(lease, random.nextInt(2)));
    for (int reruns = 1 + random.nextInt(3); reruns > 0; reruns--) {
      String of = family.get(random.nextInt(family.size()));
      family.add(ok("rerun", of, "--state=succeeded,failed,cancelled"));
      take(TESTS).forEach(lease -> end(lease, random));
      if (random.nextInt(3) == 0) {
        ok("waive", family.getFirst(), "--indexes=" + (1 + random.nextInt(TESTS)), "--reason=bug");
      }
    }
    String original = family.getFirst();
    Path whole = export(original);

    boolean folded = passes("wait", original, "--with-reruns");
    assertThat(passes(submit(TESTS, "--wait"))).as("submit --wait, again").isEqualTo(folded);
    for (String sweep : family) {
      Path alone = export(sweep);
      for (String indexes : List.of("", "1", "2-3")) {
        Selector.Builder some = Selector.newBuilder().setId(sweep).setIndexes(indexes);
        assertAgree(ask(some.build(), whole, alone));
        Map<String, Boolean> answers = ask(some.setWithReruns(true).build(), whole, alone);
        if (indexes.isEmpty()) {
          answers.put("--after", runs(ok("submit", "--after=" + sweep, "--", "true")));
        }
        assertAgree(answers);
      }
    }

    ok("delete", original);
    boolean rest = family.stream().skip(1).allMatch(rerun -> passes("wait", rerun));
    assertAgree(ask(Selector.newBuilder().setQueue(queue).build(), export("--queue=" + queue)));
    assertThat(passes("wait", "--queue=" + queue)).as("the queue").isEqualTo(rest);
  }

  @Test
  void aSkippedFailurePassesNoGateOnceItsOriginalIsDeleted() throws Exception {
    String original = ok(submit(1));
    complete(take(1).getFirst(), 1);
    String rerun = ok("rerun", original);
    complete(take(1).getFirst(), SKIP);
    ok("delete", original);

    Path export = export(rerun);
    for (Selector.Builder asked :
        List.of(
            Selector.newBuilder().setQueue(queue),
            Selector.newBuilder().setId(rerun + ":1"),
            Selector.newBuilder().setId(rerun).setWithReruns(true))) {
      Path file = asked.getId().isEmpty() ? export("--queue=" + queue) : export;
      assertThat(ask(asked.build(), file)).doesNotContainValue(true);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPassWaitsForTheLastWordsOfACancelledRerun(boolean hadFailed) throws Exception {
    String original = ok(submit(1));
    complete(take(1).getFirst(), 0);
    String rerun = ok("rerun", original, "--state=succeeded");
    Lease cancelled = take(1).getFirst();
    String next = ok("submit", "--after=" + original, "--", "true");

    ok("cancel", rerun);
    var export = CompletableFuture.supplyAsync(() -> export(original));
    assertThat(desk.run("wait", original, "--with-reruns", "--timeout=0s").exitCode())
        .isEqualTo(ExitCode.TIMEOUT);
    assertThat(lease(1, 0)).isEmpty();
    Desk impatient =
        new Desk(Map.of("SQUALL_CLUSTER", cluster.dir().toString(), "SQUALL_RETRY_FOR", "0s"));
    assertThat(impatient.run("delete", rerun).err()).contains("may yet tell of a failed case");
    if (hadFailed) {
      failACase(cancelled);
    }
    sayLastWords(cancelled);

    Selector gate = Selector.newBuilder().setId(original).setWithReruns(true).build();
    assertThat(ask(gate, export.get())).doesNotContainValue(hadFailed);
    assertThat(runs(next)).isEqualTo(!hadFailed);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aStepThatIsStartedAgainCountsReruns(int exitCode) {
    String original = ok(submit(1));
    complete(take(1).getFirst(), 1 - exitCode);
    ok("rerun", original, "--state=succeeded,failed");
    complete(take(1).getFirst(), exitCode);

    assertThat(desk.run(submit(1, "--wait")).exitCode()).isEqualTo(exitCode);
  }

  @Test
  void aSkipThatDoesNotStandFailsNoGate() throws Exception {
    String original = ok(submit(1));
    complete(take(1).getFirst(), 0);
    String passed = rerun(original, 0);
    rerun(passed, SKIP);
    rerun(original, 1);

    Selector gate = Selector.newBuilder().setId(passed).setWithReruns(true).build();
    assertThat(ask(gate, export(original))).doesNotContainValue(false);
    assertThat(runs(ok("submit", "--after=" + passed, "--", "true"))).isTrue();
  }

  private String rerun(String sweep, int exitCode) {
    String rerun = ok("rerun", sweep, "--state=succeeded");
    complete(take(1).getFirst(), exitCode);
    return rerun;
  }

  @Test
  void aFailureThatIsHeardAfterAnExportKeepsItsSweep() {
    String original = ok(submit(1));
    complete(take(1).getFirst(), 0);
    String rerun = ok("rerun", original, "--state=succeeded");
    Lease cancelled = take(1).getFirst();
    ok("cancel", rerun);
    sayLastWords(cancelled);
    Path early = export(original);

    failACase(cancelled);

    assertThat(desk.run("delete", "--from=" + early).err()).contains("was kept", "late failure");
    assertThat(ok("delete", "--from=" + export(original))).endsWith("deleted 2 jobs");
  }

  @Test
  void anExportOfASweepThatHadNotEndedShowsHowItStood() {
    String sweep = ok(submit(2));
    complete(take(1).getFirst(), 0);
    Path file = export(sweep, "--allow-unfinished");
    ok("cancel", sweep);

    assertThat(ok("status", sweep, "--json", "--from=" + file))
        .contains("\"total\":2,\"queued\":1,\"running\":0,\"succeeded\":1,");
  }

  /** By the way of asking: whether the jobs pass. */
  private Map<String, Boolean> ask(Selector selector, Path... exports) throws Exception {
    List<String> words = new ArrayList<>();
    words.add(selector.getId().isEmpty() ? "--queue=" + selector.getQueue() : selector.getId());
    if (!selector.getIndexes().isEmpty()) {
      words.add("--indexes=" + selector.getIndexes());
    }
    if (selector.getWithReruns()) {
      words.add("--with-reruns");
    }
    Map<String, Boolean> answers = new LinkedHashMap<>();
    answers.put("wait " + words, passes(with(words, "wait")));
    answers.put("Count", JobStates.allSucceeded(client.call(JobsGrpc.getCountMethod(), selector)));
    answers.put("JUnit", isGreen(ok(with(words, "results", "--format=junit"))));
    boolean each = true;
    for (Job job : client.list(selector)) {
      each &= JobStates.allSucceeded(JobStates.counts(job));
    }
    answers.put("job by job", each);
    if (Ids.isSweep(selector.getId()) && words.size() == 1) {
      answers.put(
          "GetSweep", JobStates.allSucceeded(JobStates.counts(client.sweep(selector.getId()))));
    }
    for (Path file : exports) {
      try (ExportedJobs jobs = ExportedJobs.read(file, selector)) {
        answers.put("counts of " + file, JobStates.allSucceeded(jobs.count(selector)));
      }
      answers.put(
          "JUnit of " + file,
          isGreen(ok(with(words, "results", "--format=junit", "--from=" + file))));
    }
    return answers;
  }

  private static void assertAgree(Map<String, Boolean> answers) {
    assertThat(answers.values().stream().distinct()).as("%s", answers).hasSize(1);
  }

  private static boolean isGreen(String junit) {
    return !junit.contains("<failure") && !junit.contains("<error");
  }

  /** Whether a job that comes after others is let run, and not cancelled. */
  private boolean runs(String dependant) {
    TestCluster.eventually(
        () -> {
          lease(1, 0).forEach(lease -> complete(lease, 0));
          return JobStates.hasEnded(client.job(dependant));
        });
    return client.job(dependant).getState() == JobState.JOB_STATE_SUCCEEDED;
  }

  private void end(Lease lease, Random random) {
    switch (random.nextInt(8)) {
      case 0 -> complete(lease, 1);
      case 1, 2, 3 -> complete(lease, SKIP);
      case 4 -> {
        ok("cancel", lease.getJobId());
        if (random.nextBoolean()) {
          failACase(lease);
        }
        sayLastWords(lease);
      }
      default -> complete(lease, 0);
    }
  }

  private String[] submit(int tests, String... more) {
    return with(
        List.of("--array=1-" + tests, "--report=tap:-", "--skip-on=" + SKIP, "--", "true"),
        Stream.concat(Stream.of("submit", "--queue=" + queue, "--key=" + queue), Stream.of(more))
            .toArray(String[]::new));
  }

  /** In the order of their IDs. */
  private static List<Lease> take(int jobs) {
    List<Lease> taken = new ArrayList<>();
    while (taken.size() < jobs) {
      taken.addAll(lease(jobs - taken.size(), 1_000));
    }
    taken.sort(Comparator.comparing(Lease::getJobId));
    return taken;
  }

  private static List<Lease> lease(int slots, int waitMs) {
    var request = LeaseRequest.newBuilder().setWorker("w").setSlots(slots).setWaitMs(waitMs);
    request.addAbilities(Ability.ABILITY_REPORTS).addAbilities(Ability.ABILITY_OWED_CASES);
    return client.call(LeasesGrpc.getAcquireMethod(), request.build()).getLeasesList();
  }

  private static void complete(Lease lease, int exitCode) {
    var result = CompleteRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    if (lease.getSpec().getReportsCount() > 0) {
      var report = result.getStoredBuilder().getReportBuilder();
      report.addAllHeldTo(lease.getOwed().getRunsList());
      if (exitCode == 0) {
        report.getCountsBuilder().setTotal(1).setPassed(1);
      }
    }
    client.call(LeasesGrpc.getCompleteMethod(), result.setExitCode(exitCode).build());
  }

  private static void failACase(Lease lease) {
    var request = OweRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    OwedCase.Builder owed = request.getOwedBuilder().addCasesBuilder().setKey(1).addIds(1);
    owed.setStanding(OwedCase.Standing.STANDING_SHOWN).getFailedBuilder().setName("crc");
    client.call(LeasesGrpc.getOweMethod(), request.build());
  }

  /** The servers keep them, and answer that the job was cancelled. */
  private static void sayLastWords(Lease lease) {
    var words = ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    assertThatThrownBy(
            () -> client.call(LeasesGrpc.getReleaseMethod(), words.setCancelled(true).build()))
        .hasMessageContaining("cancelled");
  }

  private Path export(String... what) {
    Path file = dir.resolve(System.nanoTime() + ".jsonl");
    ok(with(List.of(what), "export", "--out=" + file));
    return file;
  }

  private static String[] with(List<String> rest, String... first) {
    return Stream.concat(Stream.of(first), rest.stream()).toArray(String[]::new);
  }

  private static boolean passes(String... gate) {
    Desk.Run run = desk.run(gate);
    assertThat(run.exitCode()).as(run.err()).isIn(ExitCode.OK, ExitCode.FAILED);
    return run.exitCode() == ExitCode.OK;
  }

  private static String ok(String... command) {
    Desk.Run run = desk.run(command);
    assertThat(run.exitCode()).as(run.err()).isZero();
    return run.out().strip();
  }
}
