package squall.platform.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static squall.platform.PlatformContract.bytes;
import static squall.platform.PlatformContract.put;
import static squall.platform.PlatformContract.scan;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import squall.platform.Disk;
import squall.platform.Inbox;
import squall.platform.KeyValueStore;
import squall.platform.Loop;
import squall.platform.Network.Traffic;
import squall.platform.Platform;
import squall.platform.StoreException;
import squall.platform.sim.Host.Crash;

class WorldTest {
  private final World world = new World(1);
  private final Host a = world.addHost("a:1");
  private final Host b = world.addHost("b:1");
  private final List<String> ran = new ArrayList<>();

  @Test
  void aSeedDecidesTheWholeHistory() {
    assertThat(lossyHistory(7)).isEqualTo(lossyHistory(7)).isNotEqualTo(lossyHistory(8));
    assertThat(lossyHistory(7)).hasSizeBetween(50, 95);
  }

  @Test
  void aPowerLossKeepsWhatWasSyncedAndAnyPartOfTheRest() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      Host host = new World(seed).addHost("a:1");
      Disk disk = host.start().disk();
      Disk.File file = disk.open("log");
      file.write(0, buffer("safe"));
      file.sync();
      disk.syncNames();
      file.write(4, buffer("ab"));
      file.write(6, buffer("cd"));
      host.crash(Crash.POWER_LOSS);
      outcomes.add(text(host, "log"));
    }

    assertThat(outcomes)
        .allMatch(left -> left.startsWith("safe"))
        .contains("safe", "safea", "safeabcd", "safe\0\0cd");
  }

  @Test
  void anUnsyncedRenameMayBeUndoneByAPowerLossButNotByAKill() throws IOException {
    Set<List<String>> outcomes = new HashSet<>();
    for (int seed = 0; seed < 50; seed++) {
      Host host = new World(seed).addHost("a:1");
      Disk disk = host.start().disk();
      disk.open("old").close();
      disk.syncNames();
      disk.rename("old", "new");
      host.crash(Crash.KILL);
      assertThat(host.disk().fileNames()).containsExactly("new");
      host.crash(Crash.POWER_LOSS);
      outcomes.add(host.disk().fileNames());
    }

    assertThat(outcomes).containsExactlyInAnyOrder(List.of("old"), List.of("new"));
  }

  @Test
  void aCrashLeavesTheStoreAtSomeWholeWriteSinceItsLastFlush() {
    Set<List<String>> outcomes = new HashSet<>();
    for (int seed = 0; seed < 50; seed++) {
      Host host = new World(seed).addHost("a:1");
      KeyValueStore store = host.start().openStore();
      store.write(List.of(put("a", "1")));
      store.flush();
      store.write(List.of(put("a", "2"), put("b", "2")));
      store.write(List.of(new KeyValueStore.DeleteRange(bytes("a"), bytes("b"))));
      host.crash(Crash.KILL);
      outcomes.add(scan(host.start().openStore(), "", "z"));
    }

    assertThat(outcomes)
        .containsExactlyInAnyOrder(List.of("a=1"), List.of("a=2", "b=2"), List.of("b=2"));
  }

  @Test
  void aTaskThatOutlivesItsProcessReachesNobody() {
    Platform platform = a.start();
    Inbox inbox = Inbox.on(b.start());
    Loop client = world.newLoop("client");
    KeyValueStore store = platform.openStore();
    a.crashAfterDiskChanges(1, Crash.POWER_LOSS);
    platform
        .newDiskLoop("disk")
        .execute(
            () -> {
              store.write(List.of(put("a", "1")));
              assertThatThrownBy(store::flush).isInstanceOf(ProcessEnded.class);
              client.execute(() -> ran.add("saved"));
              send(platform, b);
            });
    world.runFor(100);

    assertThat(a.isUp()).isFalse();
    assertThat(ran).isEmpty();
    assertThat(inbox.messages).isEmpty();
    assertThat(inbox.disconnected).isEmpty();
  }

  @Test
  void anOldDiskComesBackAsItWasAndAWipedOneEmpty() throws IOException {
    Disk.File file = a.start().disk().open("log");
    file.write(0, buffer("old"));
    SimDisk.Backup backup = a.disk().backup();
    file.write(0, buffer("newer"));
    a.crash(Crash.KILL);

    a.disk().restore(backup);
    assertThat(text(a, "log")).isEqualTo("old");
    a.disk().zero("log", 1, 10);
    a.disk().flipBit("log", 0);
    assertThat(text(a, "log")).endsWith("\0\0").hasSize(3).doesNotStartWith("o");
    a.disk().wipe();
    assertThat(a.disk().fileNames()).isEmpty();
  }

  @Test
  void aFullDiskRefusesWritesUntilThereIsRoom() throws IOException {
    Platform platform = a.start();
    KeyValueStore store = platform.openStore();
    Disk.File file = platform.disk().open("log");
    a.disk().setCapacity(3);

    assertThatThrownBy(() -> file.write(0, buffer("12345"))).hasMessageContaining("No space");
    assertThat(text(a, "log")).isEqualTo("123");
    assertFails(() -> store.write(List.of(put("a", "1"))), StoreException.Kind.DISK_FULL);
    a.disk().setCapacity(10);
    store.write(List.of(put("a", "1")));
    assertThat(platform.disk().freeBytes()).isEqualTo(5);
  }

  @Test
  void aDamagedStoreSaysSo() {
    Platform platform = a.start();
    KeyValueStore store = platform.openStore();
    store.write(List.of(put("a", "1")));

    assertThat(a.disk().damageStoredValue()).isTrue();
    assertFails(() -> scan(store, "", "z"), StoreException.Kind.DAMAGED);
    a.disk().ruinStore();
    assertFails(platform::openStore, StoreException.Kind.DAMAGED);
  }

  @Test
  void aStalledDiskHoldsOnlyDiskLoopsAndAPauseHoldsAll() {
    Platform platform = a.start();
    a.disk().setStalled(true);
    a.pause();
    platform.newDiskLoop("disk").execute(() -> ran.add("disk"));
    platform.newLoop("plain").schedule(5, () -> ran.add("plain"));

    world.runFor(1_000);
    assertThat(ran).isEmpty();
    a.resume();
    world.runFor(1_000);
    assertThat(ran).containsExactly("plain");
    a.disk().setStalled(false);
    world.runFor(1_000);
    assertThat(ran).containsExactly("plain", "disk");
  }

  @Test
  void aCutWorksOneWay() {
    Platform onA = a.start();
    Platform onB = b.start();
    Inbox ofA = Inbox.on(onA);
    Inbox ofB = Inbox.on(onB);
    world.network().cut(a, b);
    send(onA, b);
    send(onB, a);
    world.runFor(100);

    assertThat(ofA.messages).hasSize(1);
    assertThat(ofB.messages).isEmpty();
  }

  @Test
  void aTaskThatThrowsHaltsItsHostAndFailsTheRun() {
    a.start()
        .newLoop("plain")
        .execute(
            () -> {
              throw new IllegalStateException("broken");
            });

    assertThatThrownBy(() -> world.runFor(10)).hasMessageContaining("a:1 halted");
    assertThat(a.isUp()).isFalse();
  }

  @Test
  void theWallClockJumpsAlone() {
    Loop loop = a.start().newLoop("plain");
    long wall = loop.wallMs();
    long monotonic = loop.nowMs();
    a.jumpWallClock(-3_600_000);

    assertThat(loop.wallMs()).isEqualTo(wall - 3_600_000);
    assertThat(loop.nowMs()).isEqualTo(monotonic);
  }

  private static List<String> lossyHistory(long seed) {
    World lossy = new World(seed);
    Platform sender = lossy.addHost("a:1").start();
    Inbox inbox = Inbox.on(lossy.addHost("b:1").start());
    lossy.network().setLoss(0.2);
    lossy.network().setReordering(0.3, 50);
    List<String> history = new ArrayList<>();
    lossy.afterEachStep(() -> history.add(inbox.messages.getLast().toStringUtf8() + lossy.nowMs()));
    for (int i = 0; i < 100; i++) {
      sender.network().send("b:1", Traffic.DATA, ByteString.copyFromUtf8(i + " at "));
    }
    lossy.runFor(1_000);
    return history;
  }

  private static void assertFails(Runnable call, StoreException.Kind kind) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(StoreException.class, e -> assertThat(e.kind()).isEqualTo(kind));
  }

  private static void send(Platform from, Host to) {
    from.network().send(to.address(), Traffic.CONTROL, ByteString.copyFromUtf8("hello"));
  }

  private static ByteBuffer buffer(String text) {
    return ByteBuffer.wrap(bytes(text));
  }

  private static String text(Host host, String file) {
    return new String(host.disk().read(file), ISO_8859_1);
  }
}
