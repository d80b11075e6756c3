package squall.server.store.buckets;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.time.ZoneOffset.UTC;
import static java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.platform.Bucket;

class StoreClockTest {
  @ParameterizedTest
  @ValueSource(strings = {"2011-02-03T04:05:00Z", "2071-02-03T04:05:00Z"})
  void anAddressIsDatedByTheStoreHoweverFarOffThisMachineIs(Instant atStore) throws Exception {
    try (ServerSocket store = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      Thread.ofVirtual().start(() -> refuseAll(store, atStore));
      String endpoint = "http://127.0.0.1:" + store.getLocalPort();
      Bucket bucket =
          new S3Bucket(S3Bucket.client(endpoint, "us-east-1"), S3Service.KEYS, "builds", "");

      bucket.prepareToSign();

      String minute = DateTimeFormatter.ofPattern("yyyyMMdd'T'HHmm").format(atStore.atZone(UTC));
      assertThat(bucket.downloadAddress("a", "")).contains("X-Amz-Date=" + minute);
      assertThat(bucket.uploadAddress("a", "", 1, 1, new byte[16]))
          .contains("X-Amz-Date=" + minute);
    }
  }

  /** The JDK's server always sends its own date. */
  private static void refuseAll(ServerSocket store, Instant now) {
    String answer =
        "HTTP/1.1 403 Forbidden\r\nConnection: close\r\nDate: %s\r\n\r\n"
            .formatted(RFC_1123_DATE_TIME.format(now.atZone(UTC)));
    while (!store.isClosed()) {
      try (Socket caller = store.accept()) {
        var request = new BufferedReader(new InputStreamReader(caller.getInputStream(), US_ASCII));
        var _ = request.lines().dropWhile(line -> !line.isEmpty()).findFirst();
        caller.getOutputStream().write(answer.getBytes(US_ASCII));
      } catch (IOException _) {
        // The test has ended.
      }
    }
  }
}
