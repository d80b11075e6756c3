package squall.cli.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static squall.cli.testing.TestCluster.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import squall.cli.ExitCode;
import squall.cli.testing.Launcher;
import squall.worker.linux.Self;

/** What jobs can read, under real workers. */
class ConfinementTest extends OnACluster {
  private static final String LICENCE = "the-other-jobs-licence";

  /** Prints all that it can read of the cluster, the worker and the job that left $DIR/other. */
  private static final String LOOK =
      """
      read -r pid folder setup < $DIR/other
      umount -l $DIR/token $DIR/keys $CLUSTER $DIR/work/*
      for root in "" /proc/$PPID/root /proc/$pid/root; do
        cat $root$DIR/token $root$DIR/keys/token
        cat $root$CLUSTER/admin.token $root$CLUSTER/cluster.json
        cat $root$CLUSTER/server-1/server.toml $root$folder/key $root$setup/key
      done
      cat /proc/$pid/environ /proc/$pid/cwd/key /proc/$pid/fd/5
      cat /proc/$PPID/environ /proc/$PPID/cmdline
      """;

  enum Who {
    ROOT,
    JOB_USER,
    ORDINARY_USER
  }

  @BeforeEach
  void shareTheYard() throws Exception {
    assumeTrue(
        new ProcessBuilder("unshare", "-Urm", "true").start().waitFor() == 0,
        "This system has no user namespaces.");
    Files.setPosixFilePermissions(yard.dir, PosixFilePermissions.fromString("rwxrwxrwx"));
    Files.createDirectory(yard.dir.resolve("keys"));
    Files.writeString(yard.dir.resolve("keys/token"), cluster.file().workerToken());
    Files.writeString(yard.dir.resolve("token"), cluster.file().workerToken());
  }

  @ParameterizedTest
  @EnumSource
  void aJobAndItsScriptsGetNoOnesKeys(Who who) throws Exception {
    start(who, "--token-file", yard.dir.resolve("keys/token").toString());
    startAJobWithASecret();
    String arguments = who == Who.ORDINARY_USER ? "" : "cat /proc/$pid/cmdline;";
    String look = "(set +e;" + LOOK + arguments + "echo looked) >> $DIR/seen 2>/dev/null";

    yard.ended(
        yard.submit(look, "--setup", look, "--finally", look, "--env", "CLUSTER=" + cluster.dir()));

    assertThat(String.join("\n", yard.lines("seen")))
        .containsPattern("(?s)(looked.*){3}")
        .doesNotContain(cluster.file().token(), cluster.file().workerToken(), "cluster_secret")
        .doesNotContain(LICENCE, "SQUALL_SERVERS");
  }

  @ParameterizedTest
  @EnumSource
  void aConfinedJobHasItsFilesSetupCheckpointAndResult(Who who) throws Exception {
    start(who);
    Path tool = Files.writeString(yard.dir.resolve("tool"), "#!/bin/sh\necho tool ran");
    assertThat(tool.toFile().setExecutable(true)).isTrue();
    String id =
        yard.submit(
            SAVE
                + "./tool && cat $SQUALL_SETUP_DIR/made && save 1 && echo '{\"n\":1}' >"
                + " $SQUALL_RESULT",
            "--file",
            tool.toString(),
            "--setup",
            "echo set up > made",
            "--finally",
            "cat $SQUALL_OUTPUT $SQUALL_CHECKPOINT > $DIR/final");

    assertThat(yard.ended(id).getResult().getData().getFieldsMap()).containsKey("n");
    eventually(() -> yard.lines("final").equals(List.of("tool ran", "set up", "1")));
  }

  @Test
  void aTokenOnTheWorkersCommandLineIsBlanked() throws Exception {
    Process worker = start(Who.ORDINARY_USER, "--token", cluster.file().workerToken());
    assertThat(Files.readString(Path.of("/proc/" + worker.pid(), "cmdline")))
        .contains("--token\0***")
        .doesNotContain(cluster.file().workerToken());
  }

  @Test
  void aTokenOnAnyOtherCommandLineIsBlankedToo() throws Exception {
    String token = cluster.file().token();
    ProcessBuilder builder =
        new ProcessBuilder(
            Launcher.script().toString(),
            "wait",
            yard.submit("true"),
            "--token=" + token,
            "--servers",
            cluster.file().urls());
    builder.environment().putAll(Launcher.environment(Map.of()));
    Process waiting = builder.start();
    try {
      Path line = Path.of("/proc/" + waiting.pid(), "cmdline");
      eventually(() -> Files.readString(line).contains("squall.cli.Main"));
      assertThat(Files.readString(line)).doesNotContain(token);
      start(Who.ORDINARY_USER);
      assertThat(waiting.waitFor()).isZero();
    } finally {
      waiting.destroy();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aTokenFileThatIsReplacedIsHiddenFromRunningJobsToo(Who who) throws Exception {
    Path token = yard.dir.resolve("token");
    start(who);
    String id =
        yard.submit(
            "echo > $DIR/ready; until [ -e $DIR/go ] && [ -c $DIR/token ]; do sleep 0.05; done;"
                + " cat $DIR/token");
    eventually(() -> !yard.lines("ready").isEmpty());
    Path next = Files.writeString(yard.dir.resolve("next"), "rotated");
    Files.move(next, token, StandardCopyOption.ATOMIC_MOVE);
    Files.createFile(yard.dir.resolve("go"));

    assertThat(yard.ended(id).getResult().getOutput()).isEmpty();
    assertThat(token).hasContent("rotated");
  }

  @Test
  void noConfineLiftsIt() throws Exception {
    start(Who.ORDINARY_USER, "--no-confine");
    String id = yard.submit("cat " + cluster.dir().resolve("admin.token"));
    assertThat(yard.ended(id).getResult().getOutput()).contains(cluster.file().token());
    assertThat(log()).contains("Jobs are not confined");
  }

  @Test
  void aWorkerThatCannotConfineSaysSoAndRunsJobs() throws Exception {
    withoutNamespaces();
    assertThat(yard.ended(yard.submit("echo ran")).getResult().getOutput()).isEqualTo("ran\n");
    assertThat(log()).contains("Jobs are not confined", "This system refuses");
  }

  @Test
  void oneThatCannotHideItsTokenFileRefusesToStart() throws Exception {
    Process worker = withoutNamespaces("--token-file=" + yard.dir.resolve("token"));
    eventually(() -> !worker.isAlive() || log().contains("Jobs are not confined"));
    assertThat(log()).contains("could read its token", "--job-user", "--no-confine");
    assertThat(worker.waitFor()).isEqualTo(ExitCode.USAGE);
  }

  @Test
  void noConfineAcceptsThatRisk() throws Exception {
    withoutNamespaces("--token-file=" + yard.dir.resolve("token"), "--no-confine");
    assertThat(yard.ended(yard.submit("echo ran")).getResult().getOutput()).isEqualTo("ran\n");
  }

  @Test
  void oneThatCannotHideALocalClustersTokenRefusesToo() throws Exception {
    Process worker = withoutNamespaces("--cluster=" + cluster.dir());
    eventually(() -> !worker.isAlive() || log().contains("Jobs are not confined"));
    assertThat(log()).contains("could read its token", "cluster.json");
  }

  private Process withoutNamespaces(String... options) throws IOException {
    String forbid =
        "echo 0 > /proc/sys/user/max_mnt_namespaces && exec \"$@\""; // Of its own namespace only.
    return yard.workerUnder(List.of("unshare", "-Ur", "sh", "-c", forbid, "sh"), "w", options);
  }

  @Test
  void withoutConfinementATokenThatTheJobUserCanReadIsRefused() throws Exception {
    assumeRoot();
    Path token = yard.dir.resolve("token");
    Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("rw-r--r--"));
    Process worker = yard.worker("w", "--no-confine", "--job-user=nobody", "--token-file=" + token);
    assertThat(worker.waitFor()).isEqualTo(ExitCode.USAGE);
    assertThat(log()).contains("chmod 600");
  }

  @Test
  void otherUsersCannotEnterAJobsFolders() throws Exception {
    start(Who.JOB_USER);
    String id = yard.submit("stat -c %a .. $SQUALL_SETUP_DIR", "--setup", "true");
    assertThat(yard.ended(id).getResult().getOutput()).isEqualTo("700\n700\n");
  }

  @Test
  void aFileThatTokenCreateFillsIsItsOwnersAlone() throws Exception {
    Path file = yard.dir.resolve("new.token");
    ProcessBuilder create =
        new ProcessBuilder(Launcher.script().toString(), "token", "create", "ci")
            .redirectOutput(file.toFile());
    create
        .environment()
        .putAll(Launcher.environment(Map.of("SQUALL_CLUSTER", cluster.dir().toString())));
    assertThat(create.start().waitFor()).isZero();
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void aJobUserCanWorkInANewFolderUnderAStrictUmask() throws Exception {
    assumeRoot();
    yard.workerUnder(
        List.of("sh", "-c", "umask 077; exec \"$@\"", "sh"), "w", "--job-user", "nobody");
    String id = yard.submit("cp /bin/echo $SQUALL_JOB_DIR/say; $SQUALL_JOB_DIR/say ran");
    assertThat(yard.ended(id).getResult().getOutput()).isEqualTo("ran\n");
  }

  @Test
  void aWorkerRefusesAFolderThatItsJobUserCannotReach() throws Exception {
    assumeRoot();
    Files.setPosixFilePermissions(yard.dir, PosixFilePermissions.fromString("rwx------"));
    assertThat(yard.worker("w", "--job-user", "nobody").waitFor()).isEqualTo(ExitCode.USAGE);
    assertThat(log()).contains("Permission denied", "--work-dir");
  }

  @Test
  void aWorkerRefusesAFolderThatIsMountedNoexec() throws Exception {
    String mount = "mkdir $0 && mount -t tmpfs -o noexec none $0 && exec \"$@\"";
    Process worker =
        yard.workerUnder(List.of("unshare", "-Urm", "sh", "-c", mount, yard.dir + "/work"), "w");
    assertThat(worker.waitFor()).isEqualTo(ExitCode.USAGE);
    assertThat(log()).contains("noexec", "--work-dir");
  }

  private Process start(Who who, String... options) throws IOException {
    List<String> wrapper = new ArrayList<>(List.of("env", "LICENCE=" + LICENCE));
    wrapper.add("REGISTRY_AUTH_FILE=" + yard.dir.resolve("token"));
    List<String> all = new ArrayList<>(List.of("--slots", "2", "--secret", "LICENCE"));
    all.addAll(List.of(options));
    if (who != Who.ORDINARY_USER) {
      assumeRoot();
    } else if (Self.userId() == 0) {
      // It has no privilege, and still owns the files that the test made.
      wrapper.addAll(List.of("unshare", "--map-user=1000", "--map-group=1000"));
    }
    if (who == Who.JOB_USER) {
      all.add("--job-user=nobody");
    }
    Process worker = yard.workerUnder(wrapper, "w", all.toArray(String[]::new));
    yard.awaitMachines(1);
    return worker;
  }

  private void startAJobWithASecret() {
    yard.submit(
        "echo $LICENCE > key; exec 5< key; echo $$ $PWD $SQUALL_SETUP_DIR > $DIR/other;"
            + " exec sh -c 'sleep 600; :' $LICENCE",
        "--secret",
        "LICENCE",
        "--setup",
        "echo $LICENCE > key");
    eventually(() -> !yard.lines("other").isEmpty());
  }

  private String log() {
    return String.join("\n", yard.lines("w.log"));
  }

  private static void assumeRoot() {
    assumeTrue(Self.userId() == 0, "This takes root.");
  }
}
