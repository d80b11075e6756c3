package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import squall.api.Ability;
import squall.api.CaseReports;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Done;
import squall.api.Ids;
import squall.api.Job;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.Outcome;
import squall.api.OweRequest;
import squall.api.OwedCase;
import squall.api.OwedCase.Kind;
import squall.api.OwedCase.Standing;
import squall.api.RerunRequest;
import squall.api.Selector;
import squall.api.SubmitSweepReply;
import squall.api.Verb;
import squall.simulation.cluster.Setup;
import squall.simulation.cluster.Wire;
import squall.worker.reports.CaseList;
import squall.worker.reports.Debts;
import squall.worker.reports.Reading;
import squall.worker.reports.ReportFiles;
import squall.worker.reports.ReportWatch;

/**
 * A suite's cases pass, fail, skip and crash, while it is saved, signalled, timed out, lost,
 * cancelled, retried and rerun in any order, and lost leases' holders speak at any later time. The
 * worker's own readers and the real servers judge it, against a model that knows only what each
 * case did, and when.
 */
final class OwedInAnyOrderTest {
  private static final List<String> CASES = List.of("adc", "bus", "crc", "radio", "dma");
  private static final String ALWAYS_SKIPPED = "radio";
  private static final int SUITES = 60;
  private static final int MOST_ATTEMPTS = 12;
  private static final int ABORT = 134;

  private enum Did {
    PASS,
    FAIL,
    SKIP
  }

  private record Event(String name, Did did, int time) {}

  private final Lab lab = new Lab(Setup.standard(1).withServers(1).withLeaseMs(5_000));
  private final Path root;
  private Random random = new Random(0);
  private int time;
  private int passes;
  private int refusals;
  private int lateWords;

  OwedInAnyOrderTest(@TempDir Path root) throws IOException {
    this.root = root.toRealPath();
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aJobPassesJustWhenItOwesNothing(int seed) throws IOException {
    random = new Random(seed * 7_919L);
    for (int i = 0; i < SUITES; i++) {
      new Suite().run();
    }

    assertThat(passes).as("passes after a failure").isPositive();
    assertThat(refusals).as("runs that failed only for an earlier failure").isPositive();
    assertThat(lateWords).as("failures that were told after their lease").isPositive();
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  private void send(Wire.Call<Done> call) {
    var _ = lab.sim.ask(call).value();
  }

  private final class Suite {
    /** JUnit is written only at the end, or once TERM has come. */
    final boolean isTap = chance(70);

    final boolean hasStandingSkip = chance(60);
    final boolean declaresIt = random.nextBoolean();

    // By case: when the servers last heard that it failed, failed after a signal, or crashed.
    final Map<String, Integer> failed = new HashMap<>();
    final Map<String, Integer> failedAfterSignal = new HashMap<>();
    final Map<String, Integer> crashed = new HashMap<>();

    /** What the work in the job's checkpoint did. */
    List<Event> saved = List.of();

    final List<String> story = new ArrayList<>();

    /** What the holders of lost leases have yet to say. */
    final Deque<Runnable> unheard = new ArrayDeque<>();

    int wordsHeard;

    void hear() {
      story.add("late word");
      wordsHeard++;
      unheard.remove().run();
    }

    void maybeHear(int percent) {
      if (!unheard.isEmpty() && chance(percent)) {
        hear();
      }
    }

    void run() throws IOException {
      lab.submitSweep(
          1,
          Lab.ENDLESS,
          it ->
              it.getJobBuilder()
                  .addReports(isTap ? "tap:*.tap" : "junit:r.xml")
                  .addAllMaySkip(declaresIt ? List.of("*rad?o") : List.of())
                  .setRetries(random.nextInt(3)));
      for (int attempts = 1; ; attempts++) {
        Lease lease = lease();
        Attempt attempt = new Attempt(lease);
        attempt.run();
        Job job = lab.job(lease.getJobId());
        if (job.getState() == JobState.JOB_STATE_SUCCEEDED) {
          attempt.checkAfterAllWords();
        }
        maybeHear(20);
        Selector.Builder sweep = Selector.newBuilder().setId(Ids.sweepOf(job.getId()));
        if (job.getState() == JobState.JOB_STATE_SUCCEEDED || attempts == MOST_ATTEMPTS) {
          lab.act(Verb.VERB_CANCEL, sweep, 0);
          return;
        }
        if (job.getState() != JobState.JOB_STATE_QUEUED) {
          story.add("rerun");
          saved = List.of();
          var rerun =
              RerunRequest.newBuilder()
                  .setSelector(sweep.putWhere("state", "failed,cancelled"))
                  .build();
          var _ =
              lab.sim
                  .<SubmitSweepReply>ask((front, caller) -> front.jobs().rerun(rerun, caller))
                  .value();
        }
      }
    }

    Lease lease() {
      LeaseRequest request =
          LeaseRequest.newBuilder()
              .setWorker("w" + time)
              .setSlots(1)
              .setWaitMs(5_000)
              .addAbilities(Ability.ABILITY_REPORTS)
              .addAbilities(Ability.ABILITY_OWED_CASES)
              .build();
      while (true) {
        LeaseReply reply =
            lab.sim
                .<LeaseReply>ask((front, caller) -> front.leases().acquire(request, caller))
                .value();
        if (reply.getLeasesCount() > 0) {
          return reply.getLeases(0);
        }
      }
    }

    private final class Attempt {
      final Lease lease;
      final Path folder = Files.createTempDirectory(root, "attempt");
      final Debts debts;
      final ReportWatch watch;
      final List<Event> before = saved;
      final List<Event> own = new ArrayList<>();
      final List<OwedCase> sent = new ArrayList<>();
      final int wordsBefore = wordsHeard;
      long sequence;
      boolean isLost;

      Attempt(Lease lease) throws IOException {
        this.lease = lease;
        debts = new Debts(lease);
        watch = new ReportWatch(lease, debts, UnaryOperator.identity());
        sequence = lease.getCheckpoint().getSequence();
      }

      void run() throws IOException {
        // Most later attempts fail nothing themselves, so that only the list can fail them.
        boolean isFaulty = story.isEmpty() || chance(25);
        int skips = chance(35) ? 0 : 25;
        for (String name : CASES.subList(before.size(), CASES.size())) {
          boolean isStanding = hasStandingSkip && name.equals(ALWAYS_SKIPPED);
          if (isFaulty && !isStanding && chance(8)) {
            story.add("crash in " + name);
            crashed.put(name, ++time);
            complete(chance(50) ? ABORT : 1, isTap);
            return;
          }
          if (isFaulty && !isStanding && chance(6)) {
            timeOut(name);
            return;
          }
          Did did =
              isStanding || chance(skips) ? Did.SKIP : isFaulty && chance(30) ? Did.FAIL : Did.PASS;
          own.add(new Event(name, did, ++time));
          story.add(did + " " + name);
          if (!name.equals(CASES.getLast()) && !goesOn()) {
            return;
          }
        }
        complete(own.stream().anyMatch(it -> it.did == Did.FAIL) && chance(50) ? 1 : 0, true);
      }

      /** What may happen between two cases. */
      boolean goesOn() throws IOException {
        maybeHear(25);
        if (isTap && chance(40)) {
          read(Standing.STANDING_SHOWN, failed);
        }
        if (isTap && chance(unheard.isEmpty() ? 20 : 50)) {
          save();
        }
        switch (random.nextInt(24)) {
          case 0, 1 -> {
            story.add("TERM");
            signal();
            send(Lab.release(lease));
          }
          case 2, 4 -> {
            story.add("cancel");
            lab.act(Verb.VERB_CANCEL, Selector.newBuilder().setId(lease.getJobId()), 0);
            signal();
          }
          case 3 -> {
            story.add("vanish");
            lab.sim.await("the lease's end", () -> !lab.isLive(lease));
          }
          case 5, 6, 7 -> stall();
          default -> {
            return true;
          }
        }
        return false;
      }

      /** Its worker finds the lease lost, reads the reports, stops the job and reads them again. */
      void stall() throws IOException {
        story.add("stall");
        lab.sim.await("the lease's end", () -> !lab.isLive(lease));
        isLost = true;
        String next = CASES.get(all().size());
        if (!(hasStandingSkip && next.equals(ALWAYS_SKIPPED)) && chance(70)) {
          story.add("FAIL " + next);
          own.add(new Event(next, Did.FAIL, ++time));
        }
        List<OwedCase> first = isTap ? news() : List.of();
        own.add(new Event("killed", Did.FAIL, ++time));
        List<OwedCase> last = afterSignal(news());
        unheard.add(
            () -> {
              owe(first, Standing.STANDING_SHOWN);
              owe(last, Standing.STANDING_UNSPECIFIED);
              noteFailures(isTap ? failed : failedAfterSignal);
              lateWords += first.size();
            });
      }

      /** On TERM, its tool may list the case that hung as skipped, and may fail one of its own. */
      void timeOut(String hung) throws IOException {
        story.add("timeout in " + hung);
        crashed.put(hung, ++time);
        if (isTap) {
          watch.noteSkipsNext();
          read(Standing.STANDING_SHOWN, failed);
        }
        own.add(
            chance(50) ? new Event(hung, Did.SKIP, ++time) : new Event("killed", Did.FAIL, ++time));
        write();
        noteFailures(isTap ? failed : failedAfterSignal);
        end(Outcome.OUTCOME_TIMEOUT, 1);
      }

      List<OwedCase> afterSignal(List<OwedCase> news) {
        return news.stream()
            .map(it -> it.toBuilder().setAfterSignal(it.getKind() != Kind.KIND_CRASH).build())
            .toList();
      }

      void noteFailures(Map<String, Integer> heard) {
        own.stream()
            .filter(it -> it.did == Did.FAIL && !it.name.equals("killed"))
            .forEach(it -> heard.merge(it.name, it.time, Math::max));
      }

      List<OwedCase> news() throws IOException {
        write();
        return watch.read(files(true), folder, folder, 0);
      }

      /** A TERM to all leaves no time for a reading before it. */
      void signal() throws IOException {
        if (isTap && chance(70)) {
          read(Standing.STANDING_SHOWN, failed);
        }
        if (chance(50)) {
          own.add(new Event("killed", Did.FAIL, ++time));
        }
        read(Standing.STANDING_UNSPECIFIED, failedAfterSignal);
      }

      void save() throws IOException {
        story.add("save");
        read(Standing.STANDING_SHOWN, failed);
        var save =
            CheckpointRequest.newBuilder()
                .setId(lease.getJobId())
                .setEpoch(lease.getEpoch())
                .setSequence(++sequence)
                .setData(ByteString.copyFromUtf8("x"))
                .setFailures(watch.forSave().orElseThrow())
                .build();
        send((front, caller) -> front.leases().saveCheckpoint(save, caller));
        saved = all();
      }

      void read(Standing standing, Map<String, Integer> heard) throws IOException {
        owe(news(), standing);
        noteFailures(heard);
      }

      /** An earlier message may come again. */
      void owe(List<OwedCase> news, Standing standing) {
        var request = OweRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
        news.forEach(it -> request.getOwedBuilder().addCases(it.toBuilder().setStanding(standing)));
        List<OwedCase> fresh = request.getOwed().getCasesList();
        request.getOwedBuilder().addAllCases(chance(30) ? sent : List.of());
        sent.addAll(fresh);
        if (request.getOwed().getCasesCount() > 0) {
          Wire.Call<Done> call = (front, caller) -> front.leases().owe(request.build(), caller);
          if (isLost) {
            var _ = lab.sim.ask(call); // Late word is refused, though it counts.
          } else {
            send(call);
          }
        }
      }

      void complete(int exitCode, boolean writesReport) throws IOException {
        if (writesReport) {
          write();
          noteFailures(failed);
        }
        end(Outcome.OUTCOME_UNSPECIFIED, exitCode);
      }

      void end(Outcome outcome, int exitCode) throws IOException {
        CaseList cases = new CaseList(UnaryOperator.identity());
        Reading reading = files(exitCode != 0).readInto(cases, folder, folder);
        List<OwedCase> news = debts.judge(cases, reading, outcome, exitCode);
        owe(
            outcome == Outcome.OUTCOME_TIMEOUT ? afterSignal(news) : news,
            Standing.STANDING_UNSPECIFIED);
        var result =
            CompleteRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
        result
            .setOutcome(outcome)
            .setExitCode(exitCode)
            .getStoredBuilder()
            .setReport(cases.report());
        if (exitCode == 0 && CaseReports.fails(cases.report())) {
          result.setOutcome(Outcome.OUTCOME_FAILED).setExitCode(-1);
        }
        var answer =
            lab.sim.<Done>ask((front, caller) -> front.leases().complete(result.build(), caller));
        if (result.getExitCode() != 0 || !hadVoidPass(lab.job(lease.getJobId()))) {
          var _ = answer.value();
        }
        check(exitCode == 0 && own.stream().noneMatch(it -> it.did == Did.FAIL));
      }

      /** For an attempt that has just sent its result. */
      boolean hadVoidPass(Job job) {
        var last = job.getAttemptsList().getLast();
        return last.getEpoch() == lease.getEpoch() && last.getOutcome() == Outcome.OUTCOME_RELEASED;
      }

      void check(boolean looksSound) {
        Job job = lab.job(lease.getJobId());
        boolean passed = job.getState() == JobState.JOB_STATE_SUCCEEDED;
        boolean mayPass = looksSound && owesNothing();
        // After a crash any new skip may be the cause, even if it was not.
        boolean hasDoubtfulSkip =
            !crashed.isEmpty()
                && all().stream()
                    .anyMatch(
                        it ->
                            it.did == Did.SKIP && !(declaresIt && it.name.equals(ALWAYS_SKIPPED)));
        // A report that lists only skips, or the failure of a signal, may hide any case.
        boolean passesAny = own.stream().anyMatch(it -> it.did == Did.PASS);
        if (passed) {
          assertThat(mayPass).as("a false pass after %s", story).isTrue();
          assertThat(
                  job.getFlaky()
                      && failed.isEmpty()
                      && crashed.isEmpty()
                      && job.getAttemptsList().stream()
                          .noneMatch(it -> it.getOutcome() == Outcome.OUTCOME_FAILED))
              .as("flaky with no failure after %s", story)
              .isFalse();
        } else if (hadVoidPass(job)) {
          assertThat(wordsHeard).as("a void pass after %s", story).isGreaterThan(wordsBefore);
        } else {
          assertThat(mayPass && passesAny && !hasDoubtfulSkip)
              .as("a false failure after %s: %s", story, job)
              .isFalse();
        }
        passes += passed && !failed.isEmpty() ? 1 : 0;
        refusals += looksSound && !mayPass ? 1 : 0;
      }

      /** For the attempt that has passed. */
      void checkAfterAllWords() {
        while (!unheard.isEmpty()) {
          hear();
        }
        boolean isInDoubt = lab.job(lease.getJobId()).getLateFailure().contains("may have skipped");
        if (own.stream().anyMatch(it -> it.did == Did.PASS)) {
          assertThat(isInDoubt).as("in doubt after %s", story).isEqualTo(!owesNothing());
        }
      }

      boolean owesNothing() {
        return arePassed(failed) && areUnskipped(failedAfterSignal) && areUnskipped(crashed);
      }

      boolean arePassed(Map<String, Integer> failures) {
        return failures.entrySet().stream().allMatch(it -> has(it, Did.PASS));
      }

      /** A job that declares a skip takes the risk that that case is the one. */
      boolean areUnskipped(Map<String, Integer> failures) {
        return failures.entrySet().stream()
            .filter(
                it ->
                    !(failures.equals(crashed) && declaresIt && it.getKey().equals(ALWAYS_SKIPPED)))
            .noneMatch(it -> has(it, Did.SKIP));
      }

      boolean has(Map.Entry<String, Integer> failure, Did later) {
        return all().stream()
            .anyMatch(
                it ->
                    it.name.equals(failure.getKey())
                        && it.did == later
                        && it.time > failure.getValue());
      }

      List<Event> all() {
        List<Event> all = new ArrayList<>(before);
        all.addAll(own);
        return all;
      }

      ReportFiles files(boolean optional) {
        return new ReportFiles(lease, folder, _ -> false, 0, optional);
      }

      void write() throws IOException {
        StringBuilder text =
            new StringBuilder(
                isTap ? "1.." + (CASES.size() - before.size()) + "\n" : "<testsuite>");
        for (Event one : own) {
          String form =
              switch (one.did) {
                case PASS -> isTap ? "ok - %s\n" : "<testcase name='%s'/>";
                case FAIL -> isTap ? "not ok - %s\n" : "<testcase name='%s'><failure/></testcase>";
                case SKIP ->
                    isTap ? "ok - %s # SKIP\n" : "<testcase name='%s'><skipped/></testcase>";
              };
          text.append(form.replace("%s", one.name));
        }
        Path report = folder.resolve(isTap ? "r.tap" : "r.xml");
        Files.writeString(report, text + (isTap ? "" : "</testsuite>"));
        Files.setLastModifiedTime(report, FileTime.fromMillis(time));
      }
    }
  }
}
