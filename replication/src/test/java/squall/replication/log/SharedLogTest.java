package squall.replication.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import squall.platform.Disk;
import squall.platform.Loop;
import squall.platform.Platform;
import squall.platform.sim.Host;
import squall.platform.sim.SimDisk;
import squall.platform.sim.World;
import squall.replication.log.Segment.Place;

class SharedLogTest {
  private static final int BODY_BYTES = 40;

  private final World world = new World(1);
  private final Host host = world.addHost("a");
  private final SimDisk disk = host.disk();
  private final Loop caller = world.newLoop("caller");
  private final List<Long> found = new ArrayList<>();
  private final List<Place> places = new ArrayList<>();
  private long checkedBytes = Long.MAX_VALUE;
  private long synced;
  private int term;

  @Test
  void appendsThatArriveDuringASyncShareTheNext() throws IOException {
    SharedLog log = reopen();
    LongStream.rangeClosed(1, 100).forEach(index -> append(log, index));
    world.runFor(100);

    assertThat(synced).isEqualTo(100);
    assertThat(log.syncs()).isEqualTo(1);
  }

  @Test
  void aPowerLossAtAnyMomentKeepsWhatWasSyncedAndIsNeverTakenForDamage() throws IOException {
    for (int round = 0; round < 500; round++) {
      checkedBytes = round % 2 * Long.MAX_VALUE;
      SharedLog log = reopen();
      assertThat(found).isEqualTo(LongStream.rangeClosed(1, found.size()).boxed().toList());
      assertThat((long) found.size()).isGreaterThanOrEqualTo(synced);
      host.crashAfterDiskChanges(world.random().nextInt(10), Host.Crash.POWER_LOSS);
      for (long index = found.size() + 1L; host.isUp(); index++) {
        append(log, index);
        world.runFor(world.random().nextInt(3));
      }
    }
    assertThat(synced).isGreaterThan(500);
  }

  @Test
  void aFlippedBitAnywhereIsDamageExceptInTheEmptyFrameThatFollowsTheLast() throws IOException {
    writeOneByOne(12);
    SimDisk.Backup whole = disk.backup();
    List<String> names = disk.fileNames();
    assertThat(names).hasSizeGreaterThan(2);
    for (String name : names) {
      long size = disk.size(name);
      for (long at = 0; at < size; at++) {
        disk.flipBit(name, at);
        if (name.equals(names.getLast()) && at >= size - Segment.FRAME_HEADER_BYTES) {
          reopen();
          assertThat(found).hasSize(12);
        } else {
          assertThatThrownBy(this::reopen)
              .isInstanceOf(DamageException.class)
              .hasMessageContaining(name);
        }
        host.crash(Host.Crash.KILL);
        disk.restore(whole);
      }
    }
  }

  /** Records are all of one size, so the stale ones lie just where a torn frame's would. */
  @Test
  void nothingThatAReusedFileHeldComesBackAfterAPowerLoss() throws IOException {
    long next = 1;
    for (int round = 0; round < 300; round++) {
      SharedLog log = reopen();
      if (!found.isEmpty()) {
        assertThat(found)
            .isEqualTo(LongStream.rangeClosed(found.getFirst(), found.getLast()).boxed().toList());
        assertThat(found.getLast()).isGreaterThanOrEqualTo(synced);
        next = found.getLast() + 1;
      }
      while (log.segments().size() > 3) {
        log.dropOldest();
      }
      host.crashAfterDiskChanges(world.random().nextInt(30), Host.Crash.POWER_LOSS);
      while (host.isUp()) {
        for (int i = 0; i < 12; i++) {
          append(log, next++);
        }
        world.runFor(20);
      }
    }
    assertThat(synced).isGreaterThan(1_000);
    assertThat(disk.fileNames()).hasSizeLessThan(20);
  }

  @Test
  void damageIsToldFromWhatAReusedFileHeld() throws IOException {
    writeOneByOne(12);
    SharedLog log = reopen();
    log.dropOldest();
    for (long index = 13, files = disk.fileNames().size(); log.segments().size() < files; index++) {
      append(log, index);
      world.runFor(20);
    }
    String last = log.segments().getLast().toString();
    assertThat(disk.size(last)).isGreaterThan(2 * log.segments().getLast().length());

    disk.flipBit(last, log.segments().getLast().length() - 1);

    assertThatThrownBy(this::reopen).isInstanceOf(DamageException.class).hasMessageContaining(last);
  }

  @Test
  void aFrameWhoseSyncFailedLastsOnceARestartHasReadIt() throws IOException {
    writeOneByOne(1);
    SharedLog log = reopen();
    disk.setFailsSyncs(true);
    append(log, 2);
    world.runFor(20);
    disk.setFailsSyncs(false);
    reopen();
    assertThat(found).containsExactly(1L, 2L);

    host.crash(Host.Crash.POWER_LOSS);
    reopen();

    assertThat(found).containsExactly(1L, 2L);
  }

  @Test
  void aFlippedBitInASegmentThatIsNotCheckedShowsAtTheStartOrWhenItsEntryIsRead()
      throws IOException {
    writeOneByOne(12);
    checkedBytes = 0;
    SimDisk.Backup whole = disk.backup();
    int started = 0;
    for (long at = 0; at < disk.size(Segment.name(1)); at++) {
      disk.flipBit(Segment.name(1), at);
      try {
        reopen();
        started++;
        assertThat(found).isEqualTo(LongStream.rangeClosed(1, 12).boxed().toList());
        for (Place place : places) {
          assertThat(place.readBody().toByteArray()).isEqualTo(new byte[BODY_BYTES]);
        }
      } catch (DamageException e) {
        assertThat(e).hasMessageContaining(Segment.name(1));
      }
      host.crash(Host.Crash.KILL);
      disk.restore(whole);
    }
    assertThat(started).isGreaterThan(BODY_BYTES);
  }

  @Test
  void aMissingSegmentIsDamage() throws IOException {
    writeOneByOne(12);
    disk.delete(Segment.name(2));

    assertThatThrownBy(this::reopen)
        .hasMessage("part of the log before log-000000000003 is missing");
  }

  @Test
  void aLargeSegmentIsFreedInStepsAndAPowerLossBetweenThemIsNoDamage() throws IOException {
    SharedLog log = reopen();
    long tenMib = (10 << 20) / (LogRecord.OVERHEAD_BYTES + BODY_BYTES);
    LongStream.rangeClosed(1, tenMib).forEach(index -> append(log, index));
    world.runFor(1_000);
    append(log, tenMib + 1);
    world.runFor(1_000);

    log.dropOldest();
    assertThat(log.freeSome(Long.MIN_VALUE)).isFalse();
    assertThat(log.freeSome(Long.MAX_VALUE)).isTrue();
    assertThat(log.freeSome(Long.MAX_VALUE)).isTrue();
    host.crash(Host.Crash.POWER_LOSS);

    reopen();
    assertThat(found).containsExactly(tenMib + 1);
  }

  @Test
  void aTermOutlastsTheSegmentThatItWasWrittenIn() throws IOException {
    SharedLog log = reopen();
    log.append(List.of(LogRecord.ofTerm(0, 7)), caller, _ -> {});
    world.runFor(20);
    writeOneByOne(12);
    log = reopen();
    log.dropOldest();
    log.dropOldest();
    term = 0;

    reopen();

    assertThat(term).isEqualTo(7);
  }

  @Test
  void anotherFormatIsRefusedByNameAndNotTakenForDamage() throws IOException {
    try (Disk.File file = host.start().disk().open(Segment.name(1))) {
      ByteBuffer header = ByteBuffer.allocate(Segment.HEADER_BYTES).putInt(Segment.MAGIC).putInt(3);
      file.write(0, Checksums.seal(header.position(Segment.HEADER_BYTES - Integer.BYTES)));
    }

    assertThatThrownBy(this::reopen)
        .isNotInstanceOf(DamageException.class)
        .hasMessageContaining("log format 3");
  }

  private void writeOneByOne(int count) throws IOException {
    SharedLog log = reopen();
    for (long index = 1; index <= count; index++) {
      append(log, index);
      world.runFor(20);
    }
  }

  private void append(SharedLog log, long index) {
    ByteString body = ByteString.copyFrom(new byte[BODY_BYTES]);
    log.append(List.of(new LogRecord(0, 0, 1, index, 1, 0, body)), caller, _ -> synced = index);
  }

  private SharedLog reopen() throws IOException {
    host.crash(Host.Crash.KILL);
    Platform platform = host.start();
    SharedLog log = new SharedLog(platform.disk(), platform.newDiskLoop("log"), 1024);
    found.clear();
    places.clear();
    log.recover(checkedBytes, this::replay);
    return log;
  }

  private void replay(LogRecord record, Place place) {
    if (record.type() == LogRecord.TERM) {
      term = record.term();
    } else {
      assertThat(place.bodyLength()).isEqualTo(BODY_BYTES);
      found.add(record.index());
      places.add(place);
    }
  }
}
