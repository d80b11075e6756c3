package squall.server.fleet.service;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import squall.api.Done;
import squall.api.Drain;
import squall.api.Hello;
import squall.api.Limits;
import squall.api.Order;
import squall.core.model.Codecs;
import squall.replication.Cluster;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.call.SharedRead;
import squall.server.fleet.ClusterSettingsClient;
import squall.server.fleet.Survey;
import squall.server.jobs.input.Stamp;
import squall.server.lease.Session;
import squall.server.lease.Sessions;

/**
 * Keeps the operator's drains in the cluster's settings, and passes them to this server's workers.
 */
final class Drains {
  private static final String PREFIX = "drain/";
  private static final int MAX_DRAINS = 10_000;

  /** The cluster's directory holds 1 MiB, and its tokens, servers and placements must fit too. */
  private static final int MAX_BYTES = 768 << 10;

  /** At most, for the tags and lengths around a setting. */
  private static final int FRAMING_BYTES = 10;

  /** For a server that missed the word of a change. */
  private static final int REVIEW_MS = 1_000;

  /** For the other servers to pass a change to one that this server cannot reach. */
  private static final int RELAY_MS = 300;

  private static final int RETRY_MS = 100;

  private static final int BEAT_MS = 100;

  /** A change is answered without a server that has been silent for a little longer than this. */
  private static final int PAUSE_MS = 1_500;

  private final FrontParts parts;
  private final Sessions sessions;
  private final Survey<Done, Done> reviews;
  private final SharedRead<List<Drain>> latest;
  private Map<String, Drain> inForce = Map.of();
  private boolean catchingUp;
  private long awakeMs;
  private boolean inMinority;

  /** Counts the pauses and cuts, in any of which a drain may have been answered without it. */
  private long gaps = 1;

  /** How many of those had come before it last asked for the drains. */
  private long gapsCovered;

  /** It has run on time since it last caught up. Otherwise a starved server would never grant. */
  private boolean steady;

  Drains(FrontParts parts, Sessions sessions) {
    this.parts = parts;
    this.sessions = sessions;
    latest =
        new SharedRead<>(
            () -> ClusterSettingsClient.refresh(parts).thenApply(_ -> reviewAndList()));
    reviews =
        new Survey<>(
            parts,
            "drains",
            Done.parser(),
            Done.parser(),
            done -> {
              review();
              return completedFuture(done);
            });
    catchUp();
    awakeMs = parts.loop().nowMs();
    sessions.dispatcher().beforeGrants(this::noticePause);
    sessions.dispatcher().afterGrants(this::vet);
    parts.loop().execute(this::keepReviewing);
    parts.loop().execute(this::beat);
  }

  /** With every change that was answered before this call. */
  CompletableFuture<List<Drain>> list() {
    return latest.get();
  }

  private List<Drain> reviewAndList() {
    review();
    return inForce.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  static void check(Drain drain) {
    boolean byLabel = !drain.getLabel().isEmpty();
    if (byLabel == !drain.getMachine().isEmpty() || (byLabel && !drain.getLabel().contains("="))) {
      throw Refusal.Kind.INVALID.because("Name one machine, or one label such as zone=a.");
    }
    if (drain.getSerializedSize() > 3 * Limits.NAME_BYTES) {
      throw Refusal.Kind.TOO_LARGE.because("No machine or label has so long a name.");
    }
  }

  void checkRoomFor(Drain drain) {
    boolean full =
        inForce.size() >= MAX_DRAINS
            || inForce.values().stream().mapToInt(Drains::bytes).sum() + bytes(drain) > MAX_BYTES;
    if (full && !inForce.containsKey(keyOf(drain))) {
      throw Refusal.Kind.TOO_LARGE.because(
          "There are %d drains, and no room for more. Lift some, or drain by label."
              .formatted(inForce.size()));
    }
  }

  private static int bytes(Drain drain) {
    return Utf8.encodedLength(keyOf(drain)) + drain.getSerializedSize() + FRAMING_BYTES;
  }

  /** Completes once no server within reach of any other would give those machines a job. */
  CompletableFuture<?> add(Drain drain, Stamp stamp) {
    return change(drain, drain.toByteString(), stamp);
  }

  CompletableFuture<?> lift(Drain drain, Stamp stamp) {
    return change(drain, null, stamp);
  }

  private CompletableFuture<?> change(Drain drain, @Nullable ByteString value, Stamp stamp) {
    return ClusterSettingsClient.change(parts, keyOf(drain), value, stamp)
        .thenCompose(_ -> reviews.ask(Done.getDefaultInstance()))
        .thenCompose(
            told ->
                told.silent().isEmpty()
                    ? completedFuture(true)
                    : Calls.after(parts.loop(), REVIEW_MS + RELAY_MS).thenApply(_ -> true));
  }

  private void keepReviewing() {
    review();
    if (!catchingUp && hearsNoPartition()) {
      catchUp();
    }
    parts.loop().schedule(REVIEW_MS, this::keepReviewing);
  }

  private void beat() {
    steady |= !catchingUp && parts.loop().nowMs() - awakeMs <= PAUSE_MS;
    noticePause();
    List<Cluster.Member> members = parts.cluster().members();
    boolean was = inMinority;
    inMinority = 2 * members.stream().filter(Cluster.Member::reachable).count() <= members.size();
    if (inMinority != was) {
      gaps++;
      if (!catchingUp) {
        catchUp();
      }
    }
    parts.loop().schedule(BEAT_MS, this::beat);
  }

  /** After a pause, news of a job may well come before this class's timers do. */
  private void noticePause() {
    boolean paused = parts.loop().nowMs() - awakeMs > PAUSE_MS;
    awakeMs = parts.loop().nowMs();
    gaps += paused ? 1 : 0;
    if (paused && steady) {
      catchUp();
    }
  }

  /**
   * After a gap, leases wait for a read of the drains that began after their grant. However late it
   * ends, it has every drain that was answered before that grant.
   */
  private void vet(Hello machine, List<ByteString> leases, Consumer<List<ByteString>> pass) {
    noticePause();
    if (leases.isEmpty()) {
      pass.accept(leases);
    } else if (gapsCovered == gaps) {
      passUnless(isDrained(machine), leases, pass);
    } else {
      long gapsNow = gaps;
      long staleMs = parts.loop().nowMs() + parts.config().leaseMs() / 2;
      Consumer<Object> then =
          _ -> {
            review();
            gapsCovered = Math.max(gapsCovered, gapsNow);
            passUnless(isDrained(machine) || parts.loop().nowMs() > staleMs, leases, pass);
          };
      // If only the directory is out of reach, the other servers' pulses have told it by then.
      Calls.whenDone(latest.get(), then::accept, then::accept);
    }
  }

  private void passUnless(
      boolean refused, List<ByteString> leases, Consumer<List<ByteString>> pass) {
    pass.accept(refused ? List.of() : leases);
    if (refused) {
      sessions.handBack(leases);
    }
  }

  private boolean isDrained(Hello machine) {
    return !inForce.isEmpty() && orderFor(machine) != Order.ORDER_RESUME;
  }

  /**
   * A server that was down, paused or cut off may have missed a drain, so it grants nothing until
   * it has asked. If only the directory is out of reach, the other servers' pulses have told it by
   * then.
   */
  private void catchUp() {
    if (!catchingUp) {
      catchingUp = true;
      steady = false;
      sessions.holdGrants(true);
    }
    boolean wasCutOff = hearsNoPartition();
    long gapsNow = gaps;
    Calls.whenDone(
        ClusterSettingsClient.refresh(parts),
        _ -> {
          gapsCovered = Math.max(gapsCovered, gapsNow);
          caughtUp();
        },
        _ ->
            parts
                .loop()
                .schedule(
                    RETRY_MS, wasCutOff || hearsNoPartition() ? this::catchUp : this::caughtUp));
  }

  private void caughtUp() {
    review();
    catchingUp = false;
    sessions.holdGrants(false);
  }

  private boolean hearsNoPartition() {
    return IntStream.range(0, parts.partitions().count()).allMatch(parts.board()::isStalled);
  }

  private void review() {
    Map<String, Drain> now = new HashMap<>();
    parts
        .cluster()
        .settings()
        .forEach(
            (key, value) -> {
              if (key.startsWith(PREFIX)) {
                now.put(key, Codecs.parse(Drain.parser(), value));
              }
            });
    if (!now.equals(inForce)) {
      inForce = now;
      sessions.all().forEach(this::apply);
      sessions.setDrained(this::isDrained);
    }
  }

  /** Gives a session the order that the drains call for. */
  void apply(Session session) {
    session.order(orderFor(session.hello()));
  }

  /** The key "name" matches a machine's name, as it does where machines are counted. */
  private Order orderFor(Hello hello) {
    Order order = stronger(Order.ORDER_RESUME, byName(hello.getWorker()));
    order = stronger(order, byLabel("name=" + hello.getWorker()));
    for (var label : hello.getLabelsMap().entrySet()) {
      order = stronger(order, byLabel(label.getKey() + "=" + label.getValue()));
    }
    return order;
  }

  private Order stronger(Order order, String key) {
    Drain drain = inForce.get(key);
    if (drain == null || order == Order.ORDER_LEAVE) {
      return order;
    }
    return drain.getNow() ? Order.ORDER_LEAVE : Order.ORDER_DRAIN;
  }

  private static String keyOf(Drain drain) {
    return drain.getLabel().isEmpty() ? byName(drain.getMachine()) : byLabel(drain.getLabel());
  }

  private static String byName(String machine) {
    return PREFIX + "machine/" + machine;
  }

  private static String byLabel(String label) {
    return PREFIX + "label/" + label;
  }
}
