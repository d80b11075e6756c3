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
import squall.platform.Platform;
import squall.platform.PlatformContract;

class RealContractTest extends PlatformContract {
  private final List<String> addresses = List.of(Loopback.freeAddress(), Loopback.freeAddress());
  private final Map<Integer, RealPlatform> running = new HashMap<>();
  private final Path folder;

  RealContractTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void discardingAStoreSparesAFolderMountedInIt() throws Exception {
    Platform platform = start(0);
    shell("mkdir -p share server0/store/backups; touch share/kept");
    assumeTrue(shell("mount --bind share server0/store/backups") == 0, "Mounting needs root.");
    try {
      assertThatThrownBy(platform::discardStore).hasStackTraceContaining("unmount it");
      assertThat(folder.resolve("share/kept")).exists();
    } finally {
      shell("umount server0/store*/backups");
    }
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
