package squall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFinderTest {
  private static void makeCluster(Path dir, String url) throws IOException {
    Files.writeString(
        Files.createDirectories(dir).resolve("cluster.json"),
        "{\"token\": \"t\", \"servers\": [{\"url\": \"%s\"}]}".formatted(url));
  }

  private static ConnectionSettings find(Path home, String cluster) {
    return new ClusterFinder(Map.of("HOME", home.toString(), "SQUALL_CLUSTER", cluster)).settings();
  }

  @Test
  void variableNamesTheLocalClusterAndNeverFallsBack(@TempDir Path home) throws IOException {
    makeCluster(home.resolve(".squall/local"), "http://127.0.0.1:1");
    makeCluster(home.resolve("other"), "http://127.0.0.1:2");

    assertThat(find(home, "").servers()).map(ServerUrl::port).containsExactly(1);
    assertThat(find(home, home + "/other").servers()).map(ServerUrl::port).containsExactly(2);
    assertThatThrownBy(() -> find(home, home + "/missing"))
        .hasMessageContaining("no local cluster");
  }
}
