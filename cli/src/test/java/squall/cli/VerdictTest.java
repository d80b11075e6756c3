package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_RUNNING;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;
import static squall.cli.FakeCluster.job;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.ActRequest;
import squall.api.Counts;
import squall.api.Selector;
import squall.api.Verb;
import squall.client.JobStates;

/** What scripts rely on: counts, exit codes, and which cluster and jobs a command touches. */
@Timeout(60)
class VerdictTest {
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final Desk desk = cluster.desk();

  VerdictTest() throws IOException {
    cluster.addSweep(
        "s1",
        "",
        job(1, JOB_STATE_SUCCEEDED).putParams("fw", "a"),
        job(2, JOB_STATE_FAILED).putParams("fw", "a"),
        job(3, JOB_STATE_CANCELLED).putParams("fw", "b"));
  }

  @Test
  void statusAlwaysHasAllFiveCounts() {
    assertThat(desk.run("status", "s1", "--json").out())
        .contains(
            "{\"id\":\"s1\",\"total\":3,\"queued\":0,\"running\":0,\"succeeded\":1,\"failed\":1,"
                + "\"cancelled\":1,");
    assertThat(desk.run("status", "s1:1-2", "--where", "FW=a", "--json").out())
        .contains("\"total\":2,\"queued\":0,\"running\":0,\"succeeded\":1,\"failed\":1,");
  }

  @Test
  void waitExitsWithTheVerdict() {
    cluster.addSweep("s2", "", job(1, JOB_STATE_RUNNING));
    assertThat(desk.run("wait", "s1:1").exitCode()).isEqualTo(ExitCode.OK);
    assertThat(desk.run("wait", "s1:3").exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(desk.run("wait", "s1", "s1:1").exitCode()).isEqualTo(ExitCode.FAILED);
    assertThat(desk.run("wait", "s9", "--timeout", "1m").exitCode()).isEqualTo(ExitCode.USAGE);
    Desk.Run timedOut = desk.run("wait", "s2", "--timeout", "2s");
    assertThat(timedOut.exitCode()).isEqualTo(ExitCode.TIMEOUT);
    assertThat(timedOut.err()).contains("s2: 1 job: 1 running");
  }

  /** A count reads partitions in turn, so it can miss a job that an ended one had submitted. */
  @Test
  void waitOnAQueueEndsOnlyWhenTwoCountsInARowHaveTheSameJobs() {
    cluster.deleteSweep("s1");
    cluster.addSweep("s2", "", job(1, JOB_STATE_SUCCEEDED));
    Runnable lastFails = () -> cluster.addSweep("s4", "", job(1, JOB_STATE_FAILED));
    Runnable nextPasses =
        () -> {
          cluster.addSweep("s3", "", job(1, JOB_STATE_SUCCEEDED));
          cluster.before(Selector.class, lastFails);
        };
    cluster.before(Selector.class, () -> cluster.before(Selector.class, nextPasses));

    assertThat(desk.run("wait", "--queue", "ci").exitCode()).isEqualTo(ExitCode.FAILED);
  }

  @Test
  void aDeleteAndASubmissionDoNotMakeTwoCountsAgree() {
    cluster.deleteSweep("s1");
    cluster.addSweep("s2", "", job(1, JOB_STATE_SUCCEEDED));
    Runnable lastFails = () -> cluster.addSweep("s4", "", job(1, JOB_STATE_FAILED));
    Runnable nextTakesItsPlace =
        () -> {
          cluster.deleteSweep("s2");
          cluster.addSweep("s3", "", job(1, JOB_STATE_SUCCEEDED));
          cluster.before(Selector.class, lastFails);
        };
    cluster.before(Selector.class, () -> cluster.before(Selector.class, nextTakesItsPlace));

    assertThat(desk.run("wait", "--queue", "ci").exitCode()).isEqualTo(ExitCode.FAILED);
  }

  @Test
  void filterThatMatchesNothingDoesNotPassAGate() {
    assertThat(desk.run("wait", "s1", "--where", "fw=typo").exitCode()).isEqualTo(ExitCode.USAGE);
  }

  @Test
  void filterThatMatchesNothingGivesNoCleanReport() {
    Desk.Run report = desk.run("results", "s1", "--where", "fw=typo", "--format", "junit");
    assertThat(report)
        .isEqualTo(
            new Desk.Run(ExitCode.USAGE, "", "squall: No job matches s1 --where fw=typo.\n"));
    assertThat(desk.run("failures", "s1", "--where", "fw=typo")).isEqualTo(report);
  }

  @Test
  void noFailuresIsNotTakenForAPass() {
    assertThat(desk.run("failures", "s1", "--where", "fw=b").err()).contains("1 cancelled");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--state=succeeded", "--state=queued,running", "--where=STATE=succeeded"})
  void filterOnStateDoesNotPassAGate(String filter) {
    Desk.Run wait = desk.run("wait", "s1", filter);
    assertThat(wait.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(wait.err()).contains("no filter on state");
  }

  @Test
  void clientsGateNeedsJobsThatWereNotChosenByState() {
    Counts passed = Counts.newBuilder().setTotal(1).setSucceeded(1).build();
    assertThat(JobStates.allSucceeded(passed)).isTrue();
    assertThat(JobStates.allSucceeded(passed.toBuilder().setFilteredByState(true).build()))
        .isFalse();
    assertThat(JobStates.allSucceeded(Counts.getDefaultInstance())).isFalse();
  }

  @Test
  void outageEndsASimpleCommandButNeverAWait() {
    Desk impatient =
        new Desk(
            Map.of("SQUALL_SERVERS", cluster.url(), "SQUALL_TOKEN", "t", "SQUALL_RETRY_FOR", "0s"));
    cluster.failNextCalls(4);
    assertThat(impatient.run("status", "s1:1").exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    Desk.Run wait = impatient.run("wait", "s1:1");
    assertThat(wait.exitCode()).isEqualTo(ExitCode.OK);
    assertThat(wait.err()).containsOnlyOnce("Still waiting");
  }

  @Test
  void serverThatCannotFoldRerunsGivesNoVerdictOnThem() {
    Desk.Run wait = desk.run("wait", "s1:1-1", "--with-reruns");

    assertThat(wait.exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
    assertThat(wait.err()).contains("too old");
    assertThat(desk.run("results", "s1", "--with-reruns").out()).isEmpty();
  }

  @Test
  void actionCarriesItsFilterAndAKey() {
    assertThat(desk.run("cancel", "s1:2-3", "--where", "fw=a").out()).endsWith("cancelled 1 job\n");
    ActRequest sent = cluster.received(ActRequest.class).getFirst();
    assertThat(sent.getVerb()).isEqualTo(Verb.VERB_CANCEL);
    assertThat(sent.getKey()).isNotEmpty();
  }

  @Test
  void actionWhoseFilterMatchesNothingSaysSo() {
    assertThat(desk.run("cancel", "s1", "--where", "fw=typo").err()).contains("No job matches");
  }

  @Test
  void slipOfTheHandNeverWidensOrRedirectsAnAction() {
    assertThat(desk.run("cancel").exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(desk.run("cancel", "").exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(desk.run("cancel", "s1", "--indexes", "").exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(desk.run("cancel", "s1", "--state", "").exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(desk.run("delete", "--queue", "").exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(desk.run("fleet", "--servers", cluster.url(), "brake", "on").err())
        .contains("Put --servers after 'brake'");
    assertThat(cluster.received(Object.class)).isEmpty();
  }

  @Test
  void findsTheLocalClusterAndKeepsItsTokenFromOtherServers(@TempDir Path home) throws IOException {
    Desk local = new Desk(Map.of("HOME", home.toString()));
    assertThat(local.run("status", "s1").err()).contains("squall up");
    Files.writeString(
        Files.createDirectories(home.resolve(".squall/local")).resolve("cluster.json"),
        "{\"token\": \"t\", \"servers\": [{\"url\": \"%s\", \"command\": [\"x\"]}]}"
            .formatted(cluster.url()));
    assertThat(local.run("status", "s1").exitCode()).isEqualTo(ExitCode.OK);
    try (FakeCluster other = new FakeCluster()) {
      assertThat(local.run("status", "s1", "--servers", other.url()).err()).contains("No token");
      assertThat(other.received(Object.class)).isEmpty();
    }
  }
}
