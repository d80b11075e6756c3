package squall.worker.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static squall.api.Outcome.OUTCOME_CANCELLED;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.FileTrees;
import squall.worker.process.confinement.JobUser;
import squall.worker.process.folders.Manifest;

/** The share is on the same file system as the jobs' folders, so only its mount tells it apart. */
class CleanUpTest extends Bench {
  private Path share;

  @BeforeEach
  void makeShare() throws Exception {
    share = dir.resolve("share");
    shell("mkdir -p share/work share/sub; echo data | tee share/result > share/sub/file");
    shell("chmod 555 share share/sub");
  }

  @AfterEach
  void unmountAll() throws Exception {
    shell("grep -o \" $PWD/[^ ]*\" /proc/self/mounts | sort -r | xargs -r -n1 umount -l");
  }

  @ParameterizedTest
  @ValueSource(strings = {"work/a/data", "work", "."})
  void removingAJobsFolderSparesAFolderMountedInIt(String point) throws Exception {
    Job job = start(script("mkdir -p a/data; pwd; sleep 600")).saying("work\n");
    mount(share, folderOf(job).resolveSibling(point));
    job.run.stop(OUTCOME_CANCELLED);
    job.end();
    assertShareIsWhole();
  }

  @Test
  void aWorkersEndSparesMountsAndRemovesAllAroundThem() throws Exception {
    Job job = start(script("mkdir a b; touch b/own file; pwd; sleep 600")).saying("work\n");
    Path work = folderOf(job);
    mount(share, work.resolve("a"));
    mount(share.resolve("result"), work.resolve("file"));
    close();
    assertShareIsWhole();
    assertThat(work.resolve("b")).doesNotExist();
  }

  @Test
  void clearingUpAfterADeadWorkerSparesMounts() throws Exception {
    Path left = folderOf(start(script("pwd; sleep 600")).saying("work\n"));
    mount(share, left);
    close();
    Path own = Files.createFile(left.resolveSibling("own"));
    runJobsAs(JobUser.SAME);
    assertShareIsWhole();
    assertThat(own).doesNotExist();
  }

  @Test
  void aMountThatAppearsDuringTheCleanUpIsSpared() throws Exception {
    mount(share, Files.createDirectory(dir.resolve("trial")));
    String mounter =
        "for i in $(seq 100); do mkdir -p tree/d/own; mount --bind share tree/d && umount -l"
            + " tree/d; done";
    CompletableFuture<Process> mounting = start(mounter).onExit();
    while (!mounting.isDone()) {
      try {
        FileTrees.delete(dir.resolve("tree"));
      } catch (IOException _) {
        // It met the mount, or the folder filled again.
      }
    }
    assertShareIsWhole();
  }

  @Test
  void whatIsMountedInASetupFolderMayChange() throws Exception {
    Path setup = Files.createDirectories(dir.resolve("setup/data")).resolveSibling("");
    assumeTrue(shell("mount -t tmpfs none setup/data") == 0, "Only root can mount.");
    shell("touch setup/own setup/data/passing");
    Manifest manifest = Manifest.of(setup);

    Files.delete(setup.resolve("data/passing"));
    assertThat(manifest.isWhole()).isTrue();
    Files.delete(setup.resolve("own"));
    assertThat(manifest.isWhole()).isFalse();
  }

  @Test
  void linksAreNotFollowed() throws Exception {
    run(script("ln -s $DIR/share in; cd ..; mv work old; ln -s $DIR/share work"));
    assertShareIsWhole();
  }

  @Test
  void aTreeDeeperThanAPathCanNameIsRemoved() throws Exception {
    String deep = "pwd; d=$(printf %0200d 0); for i in $(seq 60); do mkdir $d; cd -P $d; done";
    String output = run(command("bash", "-c", deep + "; touch $'\\xff'")).output();
    assertThat(Path.of(output.lines().findFirst().orElseThrow())).doesNotExist();
  }

  private static Path folderOf(Job job) {
    return Path.of(job.run.tail().strip());
  }

  private void assertShareIsWhole() throws IOException {
    assertThat(share.resolve("sub/file")).hasContent("data");
    assertThat(share.resolve("result")).hasContent("data");
    assertThat(share.resolve("work")).isDirectory();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(share)))
        .isEqualTo("r-xr-xr-x");
  }

  private void mount(Path what, Path where) throws Exception {
    assumeTrue(shell("mount --bind " + what + " " + where) == 0, "Only root can mount.");
  }

  private int shell(String script) throws Exception {
    return start(script).waitFor();
  }

  private Process start(String script) throws IOException {
    return new ProcessBuilder("sh", "-c", script)
        .directory(dir.toFile())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start();
  }
}
