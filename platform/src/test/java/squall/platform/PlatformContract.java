package squall.platform;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import squall.platform.KeyValueStore.DeleteRange;
import squall.platform.KeyValueStore.Put;
import squall.platform.Network.Traffic;

/** What the real platform and the simulated one both promise. */
public abstract class PlatformContract {
  /** Starts server 0 or 1, on the disk that it had before. */
  protected abstract Platform start(int server) throws IOException;

  protected abstract void stop(int server) throws IOException;

  protected abstract String address(int server);

  /** Lets time pass until the condition holds, or fails. */
  protected abstract void await(BooleanSupplier condition);

  @Test
  void tasksRunInOrderAndTimersByTheirTime() throws IOException {
    Loop loop = start(0).newLoop("test");
    List<String> ran = new CopyOnWriteArrayList<>();
    loop.execute(
        () -> {
          long began = loop.nowMs();
          loop.schedule(300, () -> ran.add(loop.nowMs() - began >= 300 ? "late" : "too soon"));
          loop.schedule(20, () -> ran.add("cancelled")).cancel();
          loop.schedule(Long.MAX_VALUE, () -> ran.add("never"));
          loop.schedule(10, () -> ran.add("early"));
          loop.execute(() -> ran.add("first"));
          loop.execute(() -> ran.add("second"));
        });

    await(() -> ran.size() == 4);
    assertThat(ran).containsExactly("first", "second", "early", "late");
  }

  @Test
  void bootMemoryOutlivesAProcessAndBelongsToOneServer() throws IOException {
    start(0).bootMemory("test", 16).putLong(8, 42);
    stop(0);

    assertThat(start(0).bootMemory("test", 16).getLong(8)).isEqualTo(42);
    assertThat(start(1).bootMemory("test", 16).getLong(8)).isZero();
  }

  @Test
  void aLoopThatIsNeverIdleStillRunsItsTimers() throws IOException {
    Loop loop = start(0).newLoop("test");
    List<String> ran = new CopyOnWriteArrayList<>();
    loop.execute(() -> loop.schedule(5, () -> ran.add("timer")));
    loop.execute(
        new Runnable() {
          @Override
          public void run() {
            if (ran.isEmpty()) {
              loop.execute(this);
            }
          }
        });

    await(() -> !ran.isEmpty());
  }

  @Test
  void filesKeepTheirBytesAndNamesOverARestart() throws IOException {
    Disk disk = start(0).disk();
    try (Disk.File file = disk.open("draft")) {
      file.write(2, ByteBuffer.wrap(bytes("hello world")));
      file.truncate(7);
      file.truncate(100);
      file.sync();
    }
    disk.open("log").close();
    disk.open("doomed").close();
    disk.rename("draft", "log");
    disk.delete("doomed");
    disk.delete("absent");
    disk.syncNames();
    stop(0);

    Disk again = start(0).disk();
    assertThat(again.list()).containsExactly("log");
    try (Disk.File file = again.open("log")) {
      ByteBuffer all = ByteBuffer.allocate((int) file.size());
      file.read(0, all);
      assertThat(all.array()).isEqualTo(bytes("\0\0hello"));
      assertThatThrownBy(() -> file.read(5, ByteBuffer.allocate(3)))
          .isInstanceOf(EOFException.class);
    }
  }

  @Test
  void theStoreOrdersKeysAsUnsignedBytesAndScansOnlyItsRange() throws IOException {
    KeyValueStore store = start(0).openStore();
    store.write(List.of(put("\u00ff", "4"), put("b", "2"), put("a", "1"), put("\u0080", "")));

    assertThat(scan(store, "b", "\u00ff")).containsExactly("b=2", "\u0080=");
    assertThat(scan(store, "c", "b")).isEmpty();
    assertThat(store.get(bytes("a"))).isEqualTo(bytes("1"));
    assertThat(store.get(bytes("z"))).isNull();
  }

  @Test
  void theChangesOfAWriteApplyInOrder() throws IOException {
    KeyValueStore store = start(0).openStore();
    store.write(
        List.of(
            put("a", "1"),
            put("b", "2"),
            put("c", "3"),
            put("d", "4"),
            new DeleteRange(bytes("a"), bytes("c")),
            new DeleteRange(bytes("z"), bytes("a")),
            put("a", "5"),
            new Put(bytes("d"), null)));

    assertThat(scan(store, "", "z")).containsExactly("a=5", "c=3");
  }

  @Test
  void snapshotsAndScansDoNotSeeLaterWrites() throws IOException {
    KeyValueStore store = start(0).openStore();
    store.write(List.of(put("a", "1"), put("b", "2")));
    KeyValueStore.Snapshot before = store.snapshot();
    List<String> visited = new ArrayList<>();
    store.scan(
        bytes("a"),
        bytes("z"),
        (_, value) -> {
          store.write(List.of(put("b", "new"), put("c", "new")));
          return visited.add(new String(value, ISO_8859_1));
        });

    assertThat(visited).containsExactly("1", "2");
    assertThat(scan(before, "a", "z")).containsExactly("a=1", "b=2");
    before.close();
    assertThatThrownBy(() -> before.get(bytes("a"))).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void flushedWritesLastUntilTheStoreIsPutAside() throws IOException {
    KeyValueStore store = start(0).openStore();
    store.write(List.of(put("a", "x".repeat(5_000))));
    store.flush();
    stop(0);

    Platform platform = start(0);
    try (KeyValueStore again = platform.openStore()) {
      assertThat(again.get(bytes("a"))).hasSize(5_000);
    }
    platform.putStoreAside("old-store");
    assertThat(platform.stores()).containsExactly("old-store");
    assertThat(scan(platform.openStore(), "", "z")).isEmpty();
    assertThat(platform.stores()).containsExactly("old-store", "store");
    platform.deleteStore("old-store");
    assertThat(platform.stores()).containsExactly("store");
  }

  @Test
  void messagesOfOneKindArriveWholeAndInOrder() throws IOException {
    Inbox inbox = Inbox.on(start(1));
    Network sender = start(0).network();
    Random random = new Random(1);
    List<ByteString> messages =
        IntStream.of(0, 1, 7, 8, 9, 300_000, 5, 9_000_000, 0, 1_000)
            .mapToObj(size -> randomBytes(random, size).concat(randomBytes(random, size / 2)))
            .toList();
    messages.forEach(message -> sender.send(address(1), Traffic.DATA, message));

    await(() -> inbox.messages.size() == messages.size());
    assertThat(inbox.messages).isEqualTo(messages);
    assertThat(inbox.senders).containsOnly(address(0));
  }

  @Test
  void aPeerThatEndsIsReportedAndIsReachedAgainWhenItReturns() throws IOException {
    Platform zero = start(0);
    Inbox ofZero = Inbox.on(zero);
    awaitDelivery(zero, Inbox.on(start(1)));

    stop(1);
    await(() -> ofZero.disconnected.contains(address(1)));
    awaitDelivery(zero, Inbox.on(start(1)));
  }

  /** Sends to server 1 until something arrives. */
  protected void awaitDelivery(Platform from, Inbox inbox) {
    inbox.messages.clear();
    await(
        () -> {
          from.network().send(address(1), Traffic.CONTROL, ByteString.copyFromUtf8("hello"));
          return !inbox.messages.isEmpty();
        });
  }

  public static byte[] bytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  public static Put put(String key, String value) {
    return new Put(bytes(key), bytes(value));
  }

  public static List<String> scan(OrderedReads store, String from, String to) {
    List<String> found = new ArrayList<>();
    store.scan(
        bytes(from),
        bytes(to),
        (key, value) ->
            found.add(new String(key, ISO_8859_1) + "=" + new String(value, ISO_8859_1)));
    return found;
  }

  private static ByteString randomBytes(Random random, int size) {
    byte[] bytes = new byte[size];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
