package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.job;
import static squall.server.jobs.Desk.jobs;
import static squall.server.jobs.Desk.queue;
import static squall.server.jobs.Desk.request;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.File;
import squall.api.Files;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.Limits;
import squall.api.Selector;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.api.Token;
import squall.server.call.Calls;

class SubmitTest {
  private final Desk desk = new Desk();

  @Test
  void eachIdNamesItsOwnJobWithDefaultsFilledIn() {
    SubmitRequest.Builder request = jobs(150, "").addJobs(job("é".repeat(20_000), "").setSlots(4));
    request.addJobs(job("last").addSecrets("B").addSecrets("A").setCheckpointSignal("sigusr1"));

    List<Job> saved = desk.submit(request).stream().map(desk::get).toList();

    assertThat(saved.stream().map(job -> List.copyOf(job.getSpec().getCommandList())))
        .isEqualTo(request.getJobsList().stream().map(JobSpec::getCommandList).toList());
    assertThat(saved.get(150).getSpec().getSlots()).isEqualTo(4);
    assertThat(saved.getLast().getSpec())
        .isEqualTo(
            job("last")
                .setQueue("default")
                .setSlots(1)
                .addSecrets("A")
                .addSecrets("B")
                .setCheckpointSignal("USR1")
                .build());
    assertThat(saved.getFirst().getSubmittedBy()).isEqualTo("tester");
  }

  @Test
  void aRepeatGetsTheSameIdsHoweverItsMapsAndDefaultsAreWritten() {
    JobSpec.Builder ab = job("x").putEnv("A", "1").putEnv("B", "2");
    JobSpec.Builder ba = job("x").putEnv("B", "2").putEnv("A", "1").setQueue("default");

    List<String> ids = desk.submit(SubmitRequest.newBuilder().setKey("k").addJobs(ab).addJobs(ab));

    assertThat(desk.submit(SubmitRequest.newBuilder().setKey("k").addJobs(ba).addJobs(ab)))
        .isEqualTo(ids);
    assertThat(desk.count(Selector.newBuilder())).isEqualTo(2);
  }

  @Test
  void aKeyCannotStandForOtherJobs() {
    desk.submit(SubmitRequest.newBuilder().setKey("k").addJobs(job("a", "b")));

    assertRefused(
        409, () -> desk.submit(SubmitRequest.newBuilder().setKey("k").addJobs(job("ab"))));
    assertRefused(409, () -> desk.submit(array("1-3").setKey("k")));
  }

  @Test
  void fiftyCallersWithOneKeyMakeOneJob() {
    SubmitRequest request = jobs(1, "q").setKey("k").build();

    List<SubmitReply> replies =
        desk.cluster.await(
            Calls.all(
                Stream.generate(() -> desk.start(JobsService::submit, request))
                    .limit(50)
                    .toList()));

    assertThat(replies).containsOnly(replies.getFirst());
    assertThat(desk.count(queue("q"))).isEqualTo(1);
  }

  @Test
  void aSubmissionWithNoKeyIsSavedOnceThoughItsAnswerIsLost() {
    IntStream.range(0, 4).forEach(partition -> desk.cluster.partition(partition).loseAnswers(2));

    assertThat(desk.submit(jobs(3, "q"))).doesNotContainAnyElementsOf(desk.submit(jobs(3, "q")));
    assertThat(desk.count(queue("q"))).isEqualTo(6);
  }

  static Stream<Arguments> badJobs() {
    return Stream.of(
        arguments(job(), 400, "`command` is empty"),
        arguments(job("", "x"), 400, "`command` is empty"),
        arguments(job("echo", "a\0b"), 400, "NUL"),
        arguments(job("x".repeat(Limits.JOB_BYTES)), 413, "limit of 262144"),
        arguments(job("x").setQueue("é".repeat(129)), 413, "queue's name"),
        arguments(job("x").setSlots(-1), 400, "`slots` is 4294967295"),
        arguments(job("x").setTimeoutMs(-1), 400, "`timeout_ms`"),
        arguments(job("x").setRetries(-1), 400, "`retries`"),
        arguments(job("x").setMemoryMib(-1), 400, "`memory_mib`"),
        arguments(job("x").putEnv("A=B", "1"), 400, "'A=B' cannot name a variable"),
        arguments(job("x").putEnv("SQUALL_EPOCH", "1"), 400, "Squall's own"),
        arguments(job("x").addSecrets("SQUALL_TOKEN"), 400, "Squall's own"),
        arguments(job("x").addSecrets("KEY=hunter2"), 400, "only a secret's name"),
        arguments(job("x").setCheckpointSignal("KILL"), 400, "Choose from HUP"),
        arguments(job("x").setSaveTimeMs(1), 400, "needs `checkpoint_signal`"),
        arguments(job("x").setCheckpointSignal("USR1").setSaveTimeMs(-1), 400, "`save_time_ms`"),
        arguments(job("x").setSliceMs(1), 400, "needs `checkpoint_signal`"),
        arguments(job("x").setCheckpointSignal("USR1").setSliceMs(1), 400, "Only a sweep"),
        arguments(job("x").addRetryOn(0), 400, "`retry_on`"),
        arguments(job("x").setCwd("here"), 400, "absolute"),
        arguments(job("x").setTimeoutColumn("t"), 400, "Only a sweep"),
        arguments(job("x").setAfter("j9999-0"), 400, "no job or sweep has that ID"));
  }

  @ParameterizedTest(name = "{2}")
  @MethodSource("badJobs")
  void oneBadJobIsNamedAndNothingIsSaved(JobSpec.Builder bad, int status, String cause) {
    assertRefused(status, () -> desk.submit(jobs(2, "q").addJobs(bad))).contains(cause);
    assertThat(desk.count(Selector.newBuilder())).isZero();
  }

  @Test
  void aLimitedTokenKeepsToItsQueuesAndPriority() {
    desk.cluster.useToken(Token.newBuilder().setQueuePrefix("ana/").setMaxPriority(1).build());

    assertRefused(403, () -> desk.submit(job("x"))).contains("'ana/'");
    assertRefused(403, () -> desk.submit(job("x").setQueue("ana/a").setPriority(2)));
    assertRefused(403, () -> desk.submit(array("1-3")));
    assertThat(desk.submit(job("x").setQueue("ana/a").setPriority(1))).isNotEmpty();
  }

  @Test
  void shippedFilesComeBackWithTheirDigestInTheJob() {
    String id = desk.submit(jobs(1, "q").setFiles(files("b/c", "a"))).getFirst();

    assertThat(desk.call(JobsService::getFiles, request(id))).isEqualTo(files("a", "b/c"));
    assertThat(desk.get(id).getSpec().getFilesDigest()).hasSize(64);
  }

  @ParameterizedTest
  @ValueSource(strings = {"../x", "/etc/x", "a/../x", "", "b//c", "a", "a/b"})
  void aFileCannotLeaveItsFolderOrHideAnother(String path) {
    assertRefused(400, () -> desk.submit(jobs(1, "q").setFiles(files("a", "a.b", path))));
  }

  @Test
  void anothersVariablesGoOnlyToACallerThatAsksForThem() {
    String id = withInheritedKey();
    desk.cluster.useToken(Token.newBuilder().setName("auditor").build());

    assertThat(firstFile(request(id))).doesNotContain("k3y").contains("Upgrade", "exit 2");
    assertThat(firstFile(request(id).toBuilder().setWithInherited(true).build())).isEqualTo("k3y");
  }

  /** The command of 0.5.0 exports what it gets, and asks just as later ones do that need it. */
  @Test
  @Tag("known-issue")
  void norDoTheSubmittersOwn() {
    String data = firstFile(request(withInheritedKey()));

    assertThatThrownBy(() -> assertThat(data).as("it is withheld").doesNotContain("k3y"))
        .hasMessageContaining("it is withheld");
  }

  private String withInheritedKey() {
    Files.Builder files = files("k3y").toBuilder();
    files.getFilesBuilder(0).setInherited(true);
    return desk.submit(jobs(1, "q").setFiles(files)).getFirst();
  }

  private String firstFile(JobRequest request) {
    return desk.call(JobsService::getFiles, request).getFiles(0).getData().toStringUtf8();
  }

  private static Files files(String... paths) {
    Files.Builder files = Files.newBuilder();
    for (String path : paths) {
      files.addFiles(File.newBuilder().setPath(path).setData(ByteString.copyFromUtf8(path)));
    }
    return files.build();
  }
}
