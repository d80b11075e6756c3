package squall.server.host.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.real.PemReader;
import squall.server.config.Addresses;

/** What making a cluster writes, and what it leaves alone. */
class ClusterFolderTest {
  private static void found(Path root, @Nullable Path authority) throws IOException {
    var servers = List.of(Addresses.server("a=127.0.0.1:7400", null, true));
    new ClusterFolder(root).found(ClusterConfig.fresh(servers, 4, 3), authority, Optional.empty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"ca.key", "ca.pem", "admin.token", "worker.token", "cluster.json"})
  void aUsersFileStopsItBeforeAnythingIsWritten(String name, @TempDir Path root)
      throws IOException {
    Path own = Files.writeString(root.resolve(name), "the only copy");

    assertThatThrownBy(() -> found(root, null)).hasMessageContaining("holds " + name);
    assertThat(root.toFile().list()).containsExactly(name);
    assertThat(own).hasContent("the only copy");
  }

  @Test
  void anOutsideAuthorityMayLieInTheFolderButNotItsKey(@TempDir Path company, @TempDir Path root)
      throws IOException {
    found(company, null);
    Path key = Files.copy(company.resolve("ca.key"), root.resolve("ca.key"));
    String own = "The company's\n" + Files.readString(company.resolve("ca.pem"));
    Path authority = Files.writeString(root.resolve("ca.pem"), own);
    assertThatThrownBy(() -> found(root, authority)).hasMessageContaining("holds ca.key");

    Files.delete(key);
    found(root, authority);

    assertThat(authority).hasContent(own);
    assertThat(root.resolve("a/ca.pem")).hasContent(own);
  }

  @Test
  void aServersDataIsBesideItsFileByDefault(@TempDir Path root) throws IOException {
    found(root, null);
    Path file = root.resolve("a/server.toml");
    Files.writeString(file, Files.readString(file).replace("data = \"data\"\n", ""));

    assertThat(ServerConfig.read(NamedValues.read(file)).data()).isEqualTo(root.resolve("a/data"));
  }

  @Test
  void aServersFolderThatCouldNotBeWrittenDoesNotBlockTheRepeat(@TempDir Path root)
      throws IOException {
    found(root, null);
    ClusterFolder folder = new ClusterFolder(root);
    var added = Addresses.server("b=10.0.1.6:7400", null, true);
    Path list = root.resolve("servers.pem");
    Files.delete(list);
    Files.createDirectory(list);
    assertThatThrownBy(() -> folder.issue(folder.config(), added)).isInstanceOf(IOException.class);

    Files.delete(list);
    folder.issue(folder.config(), added);

    assertThat(folder.serverConfig("b")).exists();
  }

  @Test
  void toolsCanTrustEveryServerWithoutTheAuthority(@TempDir Path root) throws IOException {
    found(root, null);
    ClusterFolder folder = new ClusterFolder(root);
    folder.issue(folder.config(), Addresses.server("b=10.0.1.6:7400", null, true));

    assertThat(PemReader.certificates(root.resolve("servers.pem")))
        .containsExactly(
            PemReader.certificates(root.resolve("a/server.pem")).getFirst(),
            PemReader.certificates(root.resolve("b/server.pem")).getFirst());
  }
}
