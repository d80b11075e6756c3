package squall.cli.host;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import squall.cli.output.Text;
import squall.platform.real.LibraryFolder;
import squall.platform.real.PeerSettings;
import squall.replication.Server;
import squall.server.config.Addresses;
import squall.server.config.Thresholds;
import squall.server.host.security.TlsFiles;
import squall.server.host.transport.OpenFiles;

/** The verdict on one thing that a server needs from its machine. */
record Checkup(String check, Verdict verdict, String detail) {
  private static final int SYNCS = 100;
  private static final Duration SYNCS_AT_MOST = Duration.ofSeconds(3);
  private static final double SLOW_SYNC_MS = 25;
  private static final long ROOMY_DISK_BYTES = 10L << 30;
  private static final Duration EXPIRES_SOON = Duration.ofDays(30);
  private static final int CONNECT_TIMEOUT_MS = 2_000;

  enum Verdict {
    OK,
    WARNING,
    PROBLEM
  }

  /** When one server fails, the others must hold its machines too. */
  static Checkup openFiles(long limit, int machines, int servers) {
    int room = Thresholds.workersAmong(OpenFiles.roomUnder(limit));
    int needed = Math.ceilDiv(machines, Math.max(1, servers - 1));
    String facts =
        "The limit of %s leaves room for %s; %s need %s."
            .formatted(
                Text.count(limit),
                Text.count(room, "machine"),
                Text.count(machines, "machine"),
                Text.count(needed) + (servers > 1 ? " here when one server is down" : ""));
    return room >= needed
        ? new Checkup("open files", Verdict.OK, facts)
        : new Checkup(
            "open files", Verdict.PROBLEM, facts + " Raise 'ulimit -Hn', or add servers.");
  }

  static Checkup diskSpace(Path folder, long reserveBytes) {
    long free = folder.toFile().getUsableSpace();
    String facts = Text.bytes(free) + " is free in " + folder + ".";
    if (free < reserveBytes) {
      String effect = " Submissions are refused below " + Text.bytes(reserveBytes) + ".";
      return new Checkup("disk space", Verdict.PROBLEM, facts + effect);
    }
    return free < ROOMY_DISK_BYTES
        ? new Checkup("disk space", Verdict.WARNING, facts + " A large campaign needs more.")
        : new Checkup("disk space", Verdict.OK, facts);
  }

  /** Times small appends, each synced, as the log makes them. */
  static Checkup syncTime(Path folder) {
    double[] millis;
    try {
      millis = timeSyncs(folder);
    } catch (IOException e) {
      return new Checkup("fsync", Verdict.PROBLEM, "Cannot write in " + folder + ": " + e);
    }
    double slow = millis[millis.length * 9 / 10];
    String facts =
        String.format(
            Locale.ROOT,
            "Half take under %.1f ms, and 9 in 10 under %.1f ms.",
            millis[millis.length / 2],
            slow);
    return slow > SLOW_SYNC_MS
        ? new Checkup("fsync", Verdict.WARNING, facts + " Every reply waits for one: use an SSD.")
        : new Checkup("fsync", Verdict.OK, facts);
  }

  static Checkup libraries(Path data) {
    try {
      return new Checkup(
          "libraries", Verdict.OK, "They can be loaded from " + LibraryFolder.find(data) + ".");
    } catch (IOException e) {
      return new Checkup("libraries", Verdict.PROBLEM, String.valueOf(e.getMessage()));
    }
  }

  static Checkup certificate(PeerSettings.Tls files, Server self) {
    try {
      TlsFiles loaded = TlsFiles.load(files);
      String host = Addresses.ofUrl(self).getHost();
      if (loaded.namesOnlyOthersThan(host)) {
        return new Checkup(
            "certificate",
            Verdict.PROBLEM,
            "%s does not name %s, so clients that check the host refuse it. Get one that does."
                .formatted(files.certificate(), host));
      }
      Instant expiry = loaded.expiry();
      boolean soon = expiry.isBefore(Instant.now().plus(EXPIRES_SOON));
      Verdict verdict = soon ? Verdict.WARNING : Verdict.OK;
      return new Checkup(
          "certificate",
          expiry.isBefore(Instant.now()) ? Verdict.PROBLEM : verdict,
          "It matches its key and its authority. It, or an authority above it, expires on "
              + Text.time(expiry.toEpochMilli())
              + ".");
    } catch (IOException e) {
      return new Checkup("certificate", Verdict.PROBLEM, e.toString());
    }
  }

  /** A refusal only warns, since the server may not have been started yet. */
  static Checkup reach(Server server) {
    String check = "server " + server.name();
    HostAndPort address = Addresses.hostAndPort(server.peerAddress());
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(address.getHost(), address.getPort()), CONNECT_TIMEOUT_MS);
      return new Checkup(check, Verdict.OK, "It answers at " + address + ".");
    } catch (ConnectException _) {
      return new Checkup(
          check, Verdict.WARNING, "Nothing listens at " + address + ". Is it started?");
    } catch (IOException e) {
      return new Checkup(
          check,
          Verdict.PROBLEM,
          address + " is out of reach: " + e + ". Check names and firewalls.");
    }
  }

  private static double[] timeSyncs(Path folder) throws IOException {
    double[] millis = new double[SYNCS];
    int count = 0;
    Path trial = Files.createTempFile(folder, ".doctor", null);
    try (FileChannel file = FileChannel.open(trial, WRITE, DELETE_ON_CLOSE)) {
      long began = System.nanoTime();
      for (long last = began; count < SYNCS && last - began < SYNCS_AT_MOST.toNanos(); ) {
        file.write(ByteBuffer.allocate(4096));
        file.force(false);
        long now = System.nanoTime();
        millis[count++] = (now - last) / 1e6;
        last = now;
      }
    }
    return Arrays.stream(millis, 0, count).sorted().toArray();
  }
}
