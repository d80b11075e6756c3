package squall.cli.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.LeaseRequest;
import squall.api.LeasesGrpc;
import squall.cli.ExitCode;
import squall.cli.testing.Launcher;
import squall.cli.testing.TestCluster;
import squall.client.SquallClient;
import squall.client.SquallException;

/** One backup of real servers, one of which dies meanwhile, and what can be made of it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
class BackupTest {
  private static final String[] KEYED = {"submit", "--key=once", "--queue=kept", "--", "true"};

  private Path dir;
  private Path file;
  private TestCluster original;
  private String sweep;
  private String keyed;
  private String passed;
  private String dependant;
  private Lease running;
  private Lease grantedLater;

  @BeforeAll
  void backUpWhileAServerDies(@TempDir Path folder) throws IOException {
    dir = folder;
    file = dir.resolve("whole.backup");
    original = TestCluster.start(dir.resolve("original"), "--workers=0", "--lease=1h");
    original.squall("hold", "--queue=kept").ok();
    sweep = original.squall("submit", "--queue=kept", "--array=1-3000", "--", "true").ok();
    original.squall("cancel", sweep, "--indexes=1-1000").ok();
    keyed = original.squall(KEYED).ok();
    try (SquallClient client = original.connect()) {
      passed = original.squall("submit", "--array=1-1", "--", "test").ok();
      complete(client, lease(client));
      original.squall("submit", "--", "long").ok();
      running = lease(client);
      save(client, running);
      dependant = original.squall("submit", "--after=" + running.getJobId(), "--", "next").ok();
      original.squall("submit", "--queue=other", "--", "later").ok();

      AtomicInteger pages = new AtomicInteger();
      List<Long> progress = new ArrayList<>();
      client.backUp(
          file,
          bytes -> {
            progress.add(bytes);
            if (pages.getAndIncrement() == 1) {
              original.kill(original.server(0));
            }
          });

      assertThat(progress.lastIndexOf(0L)).as("where it began again").isPositive();
      grantedLater = lease(client);
    }
  }

  @AfterAll
  void stop() {
    original.close();
  }

  @Test
  void twoRestoresKeepJobsKeysAndHoldsAndShareNoIdOrEpoch() throws Exception {
    List<Lease> leases = new ArrayList<>(List.of(running, grantedLater));
    List<String> ids = new ArrayList<>();
    for (int servers : List.of(1, 2)) {
      try (TestCluster restored =
              TestCluster.start(
                  dir.resolve("restored-" + servers),
                  "--workers=0",
                  "--server-count=" + servers,
                  "--restore=" + file);
          SquallClient client = restored.connect()) {
        assertThat(client.job(running.getJobId()).getState()).isEqualTo(JobState.JOB_STATE_QUEUED);
        assertThat(restored.squall("status", sweep, "--json").ok())
            .contains("\"total\":3000", "\"cancelled\":1000", "\"held\":2000");
        assertThat(restored.squall(KEYED).ok()).isEqualTo(keyed);
        assertThat(restored.get(0, original.file().token(), "/v1/cluster").statusCode())
            .isEqualTo(401);

        String[] gate = {"wait", passed, "--with-reruns"};
        assertThat(restored.squall(gate).err()).contains("squall waive " + passed + " --loss");
        restored.squall("waive", passed, "--loss", "--reason=It was never rerun").ok();
        restored.squall(gate).ok();

        List<Lease> own = List.of(lease(client), lease(client));
        leases.forEach(foreign -> assertRefused(client, foreign));
        Lease resumed = own.get(own.getFirst().getJobId().equals(running.getJobId()) ? 0 : 1);
        assertThat(resumed.getCheckpoint().getData().toString(UTF_8)).isEqualTo("step 7");
        complete(client, resumed);
        assertThat(lease(client).getJobId()).isEqualTo(dependant);

        leases.addAll(own);
        ids.add(restored.squall("submit", "--key=new", "--", "true").ok());
      }
    }
    assertThat(ids).doesNotHaveDuplicates();
  }

  @Test
  void onlyAnAdminTakesOneAndOnlyItsOwnerReadsIt() throws IOException {
    Path other = dir.resolve("other.backup");
    for (String role : List.of("user", "read-only", "worker", "autoscaler")) {
      String token = original.squall("token", "create", "a-" + role, "--role=" + role).ok();
      Launcher.Result refused =
          Launcher.run(
              Map.of("SQUALL_SERVERS", original.file().urls(), "SQUALL_TOKEN", token),
              "cluster",
              "backup",
              "--out=" + other);
      assertThat(refused.err()).contains("Backup needs admin");
    }
    assertThat(dir).isDirectoryNotContaining("glob:**{other.backup,.partial}");

    Files.writeString(other, "an older file, which anyone may read");
    original.squall("cluster", "backup", "--out=" + other).ok();

    assertThat(Files.getPosixFilePermissions(other))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(Files.readAllBytes(other)).asString(UTF_8).doesNotContain("a-autoscaler");
  }

  @Test
  void aDamagedOrCutOffFileIsRefusedByNameBeforeAnythingIsMade() throws IOException {
    byte[] whole = Files.readAllBytes(file);
    for (int length = 0; length < whole.length; length += length + 80 < whole.length ? 61 : 1) {
      assertRefused(Arrays.copyOf(whole, length), "is cut off");
      byte[] flipped = whole.clone();
      flipped[length] ^= 4;
      assertRefused(flipped, "(damaged|cut off)");
    }
    assertRefused(Bytes.concat(whole, whole), "goes on after its end");
    assertRefused("{\"export\":{}}".getBytes(UTF_8), "is not a Squall backup");
    byte[] later = whole.clone();
    later["Squall backup\n".length() + 3] = 2;
    assertRefused(later, "is a backup of format 2");
  }

  @Test
  void aFolderThatHoldsAClusterIsRefusedAndSoAreOtherPartitions() {
    assertThat(original.up("--restore=" + file).err()).contains("holds a cluster already");
    assertThat(init(original.dir(), "--restore=" + file).err()).contains("holds a cluster already");

    Path fewer = dir.resolve("fewer");
    assertThat(init(fewer, "--restore=" + file, "--partitions=3").err())
        .contains("has 12 partitions");
    assertThat(fewer).doesNotExist();
  }

  private void assertRefused(byte[] bytes, String pattern) throws IOException {
    Path bad = Files.write(dir.resolve("bad.backup"), bytes);
    Path folder = dir.resolve("never");
    Launcher.Result result = init(folder, "--restore=" + bad);
    assertThat(result.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(result.err()).contains("bad.backup").containsPattern(pattern);
    assertThat(folder).doesNotExist();
  }

  private static void assertRefused(SquallClient client, Lease lease) {
    for (Runnable report :
        List.<Runnable>of(() -> save(client, lease), () -> complete(client, lease))) {
      assertThatThrownBy(report::run)
          .isInstanceOfSatisfying(
              SquallException.class,
              e -> assertThat(e.code()).isEqualTo(Status.Code.FAILED_PRECONDITION));
    }
  }

  private static Launcher.Result init(Path folder, String... options) {
    List<String> words =
        new ArrayList<>(List.of("cluster", "init", "--dir=" + folder, "--server=a=127.0.0.1:7400"));
    words.addAll(List.of(options));
    return Launcher.run(words.toArray(String[]::new));
  }

  private static Lease lease(SquallClient client) {
    var request = LeaseRequest.newBuilder().setWorker("by-hand").setSlots(1).setWaitMs(30_000);
    return client.call(LeasesGrpc.getAcquireMethod(), request.build()).getLeases(0);
  }

  private static void save(SquallClient client, Lease lease) {
    client.call(
        LeasesGrpc.getSaveCheckpointMethod(),
        CheckpointRequest.newBuilder()
            .setId(lease.getJobId())
            .setEpoch(lease.getEpoch())
            .setSequence(lease.getCheckpoint().getSequence() + 1)
            .setData(ByteString.copyFromUtf8("step 7"))
            .build());
  }

  private static void complete(SquallClient client, Lease lease) {
    var request = CompleteRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
    client.call(LeasesGrpc.getCompleteMethod(), request.build());
  }
}
