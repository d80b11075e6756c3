package squall.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.platform.KeyValueStore;
import squall.platform.KeyValueStore.Put;
import squall.platform.Platform;
import squall.platform.PlatformContract;
import squall.platform.StoreException;

class RealContractTest extends PlatformContract {
  private static final byte[] KEY = {1};

  private final List<String> addresses = List.of(Loopback.freeAddress(), Loopback.freeAddress());
  private final Map<Integer, RealPlatform> running = new HashMap<>();
  private final Path folder;

  RealContractTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void deletingAStoreSparesAFolderMountedInIt() throws Exception {
    Platform platform = start(0);
    shell("mkdir -p share server0/store/backups; touch share/kept");
    assumeTrue(shell("mount --bind share server0/store/backups") == 0, "Mounting needs root.");
    try {
      platform.putStoreAside("old-store");
      assertThatThrownBy(() -> platform.deleteStore("old-store"))
          .hasStackTraceContaining("unmount it");
      assertThat(folder.resolve("share/kept")).exists();
    } finally {
      shell("umount server0/*store/backups");
    }
  }

  @Test
  void aFolderThatTakesThePlaceOfARunningServersIsLeftAlone() throws Exception {
    KeyValueStore whole = start(0).openStore();
    whole.write(List.of(new Put(KEY, KEY)));
    whole.flush();
    stop(0);
    shell("mv server0 volume; cp -a volume expected");
    Platform early = start(0);
    KeyValueStore empty = early.openStore();

    shell("mv server0 hidden; mv volume server0");
    early.disk().open("identity").close();
    empty.write(List.of(new Put(KEY, new byte[0])));
    empty.flush();
    stop(0);

    assertThat(shell("diff -rq expected server0")).isZero();
    assertThat(start(0).openStore().get(KEY)).isEqualTo(KEY);
  }

  @Test
  void aFileThatCannotBeExaminedIsNotTakenAsAbsent() throws Exception {
    Platform platform = start(0);
    shell("ln -s log-1 server0/log-1; ln -s store server0/store");

    assertThatThrownBy(platform.disk()::list)
        .isInstanceOf(IOException.class)
        .hasMessageContaining(folder.resolve("server0").toString());
    assertThatThrownBy(platform::stores).hasMessageContaining("server0/store");
    assertThatThrownBy(platform::openStore)
        .hasMessageContaining("server0/store")
        .isInstanceOfSatisfying(
            StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.OTHER));
  }

  @Test
  void aCopyOfTheFolderIsAnotherHomeThoughItHasTheSameInodesOrPath() throws Exception {
    Platform first = start(0);
    var _ = first.bootMemory("marks", 8);
    String home = first.home();
    String place = first.bootPlace();
    first.disk().open("identity").close();
    stop(0);
    Platform again = start(0);
    assertThat(again.home()).isEqualTo(home);
    assertThat(again.isOwnBootPlace(place)).isTrue();
    stop(0);

    shell("mv server0 server1; cp -a server1 server0");

    Platform likeAClonedVolume = start(1);
    assertThat(likeAClonedVolume.home()).isNotEqualTo(home);
    assertThat(likeAClonedVolume.isOwnBootPlace(place)).isFalse();
    assertThat(start(0).home()).isNotEqualTo(home);
  }

  /** A disk of 0.4.0 names no home. */
  @ParameterizedTest
  @CsvSource({"cp -a, false", "cp -a, true", "cp -r, false"})
  void aCopyAtTheSamePathHasNotRunAtItsOriginalsPlace(String copy, boolean reboots)
      throws Exception {
    Platform first = start(0);
    var _ = first.bootMemory("marks", 8);
    String place = first.bootPlace();
    first.disk().open("identity").close();
    stop(0);
    if (reboots) {
      shell("rm " + BootPlace.parse(place).orElseThrow().file() + "*");
    }

    // Files' times move in steps of some milliseconds.
    shell("sleep 0.05; mv server0 real; mkdir server0; " + copy + " real/.lock real/* server0");
    assertThat(start(0).isOwnBootPlace(place)).isFalse();
    stop(0);

    shell("mv server0 copy; mv real server0; chmod -R go= server0");
    assertThat(start(0).isOwnBootPlace(place)).isTrue();
  }

  @Test
  void norHasACopyThatAnEarlierReleaseRanFirst() throws Exception {
    shell("mkdir server0; touch -d yesterday original; cp -a original server0/.lock");
    Platform earlier = start(0);
    var _ = earlier.bootMemory("marks", 8);
    String place = earlier.bootPlace();
    earlier.disk().open("identity").close();
    stop(0);

    assertThat(start(0).isOwnBootPlace(place)).isFalse();
  }

  private int shell(String script) throws Exception {
    return new ProcessBuilder("sh", "-c", script).directory(folder.toFile()).start().waitFor();
  }

  @Override
  protected Platform start(int server) throws IOException {
    String address = address(server);
    RealPlatform platform =
        new RealPlatform(
            folder.resolve("server" + server),
            new PeerSettings("cluster", "secret", 1, address, address, null));
    running.put(server, platform);
    return platform;
  }

  @Override
  protected void stop(int server) throws IOException {
    RealPlatform platform = running.remove(server);
    if (platform != null) {
      platform.close();
    }
  }

  @Override
  protected String address(int server) {
    return addresses.get(server);
  }

  @Override
  protected void await(BooleanSupplier condition) {
    Loopback.await(condition);
  }

  @AfterEach
  void stopAll() throws IOException {
    stop(0);
    stop(1);
  }
}
