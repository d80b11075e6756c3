package squall.server.host.http;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.replication.Receipt;
import squall.replication.TimeStanding;

/** A cluster that has only settings, of which this server's copy lags until it is refreshed. */
final class SettingsOnlyCluster implements Cluster {
  private static final Answer DONE = new Answer.Value(ByteString.EMPTY);

  final AtomicInteger refreshes = new AtomicInteger();
  volatile Map<String, ByteString> latest;
  volatile boolean hasLeader = true;
  volatile boolean hearsOthers = true;
  volatile boolean hasReplacedVoters;
  volatile long timeDoubtMs;
  volatile TimeStanding timeStanding = TimeStanding.AGREED;
  private volatile Map<String, ByteString> heard;

  SettingsOnlyCluster(Map<String, ByteString> settings) {
    latest = settings;
    heard = settings;
  }

  @Override
  public Map<String, ByteString> settings() {
    return heard;
  }

  @Override
  public void refreshSettings(long timeoutMs, Executor on, Consumer<Answer> callback) {
    refreshes.incrementAndGet();
    heard = hasLeader ? latest : heard;
    on.execute(() -> callback.accept(hasLeader ? DONE : new Answer.Refused("No leader.")));
  }

  @Override
  public void changeSetting(
      String key,
      @Nullable ByteString expected,
      @Nullable ByteString value,
      Receipt receipt,
      Executor on,
      Consumer<Answer> callback) {
    boolean unchanged = Objects.equals(latest.get(key), expected);
    if (unchanged) {
      latest = value == null ? Map.of() : Map.of(key, value);
      heard = latest;
    }
    on.execute(() -> callback.accept(unchanged ? DONE : new Answer.Refused("It has changed.")));
  }

  @Override
  public Optional<Receipt> receipt(long key) {
    return Optional.empty();
  }

  @Override
  public TimeStanding timeStanding() {
    return timeStanding;
  }

  @Override
  public long timeDoubtMs() {
    return timeDoubtMs;
  }

  @Override
  public String self() {
    return "a";
  }

  @Override
  public int partitions() {
    return 0;
  }

  @Override
  public boolean leadsHere(int partition) {
    return false;
  }

  @Override
  public List<Integer> heldHere() {
    return List.of();
  }

  @Override
  public List<String> crampedDisks(int partition) {
    return List.of();
  }

  @Override
  public boolean hasGoneBack() {
    return false;
  }

  @Override
  public boolean hearsMostOfTheDirectory() {
    return hearsOthers && !hasReplacedVoters;
  }

  @Override
  public boolean isSlow() {
    return false;
  }

  @Override
  public List<Member> members() {
    return List.of(member("a", true), member("b", hearsOthers), member("c", hearsOthers));
  }

  private static Member member(String name, boolean reachable) {
    return new Member(name, "", "", "", reachable, false);
  }

  @Override
  public void proposePatiently(
      int partition, ByteString command, long ms, Executor on, Consumer<Answer> to) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void propose(
      int partition, ByteString command, long ms, Executor on, Consumer<Answer> to) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void query(int partition, ByteString query, long ms, Executor on, Consumer<Answer> to) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void call(
      String server,
      String service,
      ByteString request,
      long ms,
      Executor on,
      Consumer<Answer> to) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void serve(
      String service, Executor on, BiConsumer<ByteString, Consumer<ByteString>> handler) {
    throw new UnsupportedOperationException();
  }
}
