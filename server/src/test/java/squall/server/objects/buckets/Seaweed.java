package squall.server.objects.buckets;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.Awaitility;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.services.s3.S3Client;

/** A real S3 service, SeaweedFS, on loopback and with keys of its own. */
final class Seaweed implements AutoCloseable {
  static final String BUCKET = "builds";
  static final AwsCredentialsProvider KEYS = keys("secret");

  private static final String IDENTITIES =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "List", "Write"],
        "credentials": [{"accessKey": "test", "secretKey": "secret"}]}]}
      """;

  final String endpoint;
  private final Process process;

  Seaweed(Path dir) throws IOException {
    assumeTrue(isInstalled() || "true".equals(System.getenv("CI")), "It needs SeaweedFS's weed.");
    List<String> command = new ArrayList<>(List.of("weed", "server", "-s3", "-dir=" + dir));
    command.addAll(List.of("-ip=127.0.0.1", "-master.telemetry=false", "-s3.port.iceberg=0"));
    command.addAll(
        List.of("-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0"));
    command.add("-s3.config=" + Files.writeString(dir.resolve("s3.json"), IDENTITIES));
    List<ServerSocket> ports = new ArrayList<>();
    for (String service : List.of("s3", "master", "volume", "filer")) {
      for (String kind : List.of(".port=", ".port.grpc=")) {
        ports.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
        command.add("-" + service + kind + ports.getLast().getLocalPort());
      }
    }
    endpoint = "http://127.0.0.1:" + ports.getFirst().getLocalPort();
    for (ServerSocket port : ports) {
      port.close();
    }
    process =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("log").toFile())
            .start();
  }

  void createBucket() {
    try (S3Client s3 = S3Bucket.client(endpoint, "us-east-1").credentialsProvider(KEYS).build()) {
      Awaitility.await()
          .atMost(Duration.ofMinutes(3))
          .ignoreExceptions()
          .until(
              () ->
                  s3.listBuckets().buckets().size() == 1
                      || s3.createBucket(it -> it.bucket(BUCKET)) == null);
    }
  }

  static AwsCredentialsProvider keys(String secret) {
    return StaticCredentialsProvider.create(AwsBasicCredentials.create("test", secret));
  }

  private static boolean isInstalled() {
    return Splitter.on(':')
        .splitToStream(System.getenv().getOrDefault("PATH", ""))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "weed")));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
