package squall.platform.sim;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.platform.Disk;
import squall.platform.KeyValueStore;
import squall.platform.Loop;
import squall.platform.Network;
import squall.platform.Platform;

/** One life of a process on a host. Once it has ended, nothing done through it has any effect. */
final class ProcessLife implements Platform, Network {
  private final World world;
  private final Host host;
  private final int cores;
  private final SplittableRandom chance;
  private final long clockOriginMs;
  private final List<SimLoop> loops = new ArrayList<>();
  private final SimLoop networkLoop;
  private @Nullable Receiver receiver;
  private @Nullable Crashing plannedCrash;
  private boolean paused;
  private long diskChanges;
  private long syncs;

  ProcessLife(World world, Host host, int cores, SplittableRandom chance) {
    this.world = world;
    this.host = host;
    this.cores = cores;
    this.chance = chance;
    // Monotonic clocks of different processes have nothing in common.
    this.clockOriginMs = chance.nextLong(1_000_000_000);
    this.networkLoop = addLoop("network", false);
  }

  @Override
  public Loop newLoop(String name) {
    return addLoop(name, false);
  }

  @Override
  public Loop newDiskLoop(String name) {
    return addLoop(name, true);
  }

  @Override
  public int cores() {
    return cores;
  }

  @Override
  public Disk disk() {
    return new OpenDisk(this, host.disk());
  }

  @Override
  public Network network() {
    return this;
  }

  @Override
  public ByteBuffer bootMemory(String name, int bytes) {
    return host.bootMemory().of(name, bytes);
  }

  @Override
  public String bootPlace() {
    return host.address() + "/" + host.machine();
  }

  @Override
  public boolean bootMemoryMayRemainAt(String place) {
    return !place.equals(bootPlace());
  }

  @Override
  public String home() {
    return bootPlace();
  }

  @Override
  public boolean isOwnBootPlace(String place) {
    return place.equals(bootPlace());
  }

  @Override
  public KeyValueStore openStore() {
    checkAlive();
    host.disk().store().create();
    return new OpenStore(this, host.disk());
  }

  @Override
  public List<String> stores() {
    checkAlive();
    return host.disk().storeNames();
  }

  @Override
  public void putStoreAside(String name) {
    beforeDiskChange();
    host.disk().putStoreAside(name);
  }

  @Override
  public void deleteStore(String name) {
    beforeDiskChange();
    host.disk().deleteStore(name);
  }

  /** Whoever runs the simulation starts a host again after any halt. */
  @Override
  public void restart(String reason, Throwable cause) {
    halt(reason, cause);
  }

  @Override
  public void halt(String reason, Throwable cause) {
    stop(reason, cause);
    throw new ProcessEnded();
  }

  @Override
  public void refuseSettings(String reason) {
    halt(reason, new IllegalArgumentException(reason));
  }

  @Override
  public void listen(Receiver receiver) {
    checkState(this.receiver == null, "listen was called twice");
    this.receiver = receiver;
  }

  @Override
  public void send(String address, Traffic traffic, ByteString message) {
    checkArgument(message.size() <= MAX_MESSAGE_BYTES, "a message of %s bytes", message.size());
    if (!ended()) {
      world.network().send(new SimNetwork.Envelope(host.address(), address, traffic, message));
    }
  }

  void tellReceiver(Consumer<Receiver> news) {
    Receiver listening = receiver;
    if (listening != null) {
      networkLoop.execute(() -> news.accept(listening));
    }
  }

  /** Runs the process's own code. Failed assertions are the test's, and pass through. */
  void guard(String loop, Runnable task) {
    try {
      task.run();
    } catch (ProcessEnded _) {
      // Whatever ended the process has dealt with it.
    } catch (RuntimeException e) {
      stop("a task of " + loop + " threw " + e, e);
    }
  }

  void crashAfter(int changes, Host.Crash how) {
    plannedCrash = new Crashing(diskChanges + changes, how);
  }

  void beforeDiskChange() {
    checkAlive();
    if (plannedCrash != null && plannedCrash.afterChanges() == diskChanges) {
      host.crash(plannedCrash.how());
      throw new ProcessEnded();
    }
    diskChanges++;
  }

  void beforeSync() {
    beforeDiskChange();
    syncs++;
  }

  void checkAlive() {
    if (ended()) {
      throw new ProcessEnded();
    }
  }

  boolean mayRun(boolean diskLoop) {
    return !ended() && !paused && !(diskLoop && host.disk().isStalled());
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    wakeLoops();
  }

  void wakeLoops() {
    loops.forEach(SimLoop::wake);
  }

  boolean ended() {
    return host.run() != this;
  }

  boolean paused() {
    return paused;
  }

  long syncs() {
    return syncs;
  }

  Host host() {
    return host;
  }

  long clockOriginMs() {
    return clockOriginMs;
  }

  private void stop(String reason, Throwable cause) {
    if (!ended()) {
      host.crash(Host.Crash.KILL);
      world.halted(new World.Halt(host, reason, cause));
    }
  }

  private SimLoop addLoop(String name, boolean waitsForDisk) {
    SimLoop loop = new SimLoop(world, name, this, waitsForDisk, chance.split());
    loops.add(loop);
    return loop;
  }

  private record Crashing(long afterChanges, Host.Crash how) {}
}
