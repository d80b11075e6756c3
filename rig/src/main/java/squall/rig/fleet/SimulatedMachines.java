package squall.rig.fleet;

import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslProvider;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import squall.client.Channels;
import squall.rig.part.Script;

/** Starts machines inside this process. Each lives on one loop, together with its socket. */
final class SimulatedMachines implements Machine.Maker {
  private static final int TICKS_AT_ONCE = 250;

  /** What the machines on one loop share. */
  private record Shared(Sockets sockets, TimerWheel timers) {}

  private final Script script;
  private final int sharedPerLoop;
  private final Channels channels;
  private final AtomicInteger connections = new AtomicInteger();
  private final Map<EventLoop, Shared> byLoop = new ConcurrentHashMap<>();

  SimulatedMachines(Script script, int sharedPerLoop) {
    this.script = script;
    this.sharedPerLoop = sharedPerLoop;
    channels = new Channels(script.cluster(), 1, SslProvider.OPENSSL);
  }

  @Override
  public Machine start(Machine.Berth berth) {
    Shared shared = byLoop.computeIfAbsent(berth.loop(), _ -> share(berth));
    return new SimulatedMachine(berth, script, shared.sockets(), shared.timers());
  }

  private Shared share(Machine.Berth berth) {
    TimerWheel timers = new TimerWheel();
    berth.loops().at(0, berth.loop(), () -> turn(timers, berth));
    return new Shared(new Sockets(channels, berth.loop(), sharedPerLoop, connections), timers);
  }

  /** A wheel that is behind catches up a second at a time, with the sockets served between. */
  private void turn(TimerWheel timers, Machine.Berth berth) {
    long nextMs = 0;
    for (int tick = 0; tick < TICKS_AT_ONCE; tick++) {
      nextMs = timers.turn(script.clock().nowMs());
    }
    berth.loops().at(nextMs, berth.loop(), () -> turn(timers, berth));
  }

  @Override
  public int connections() {
    return connections.get();
  }

  @Override
  public void close() {
    byLoop.forEach((loop, shared) -> loop.execute(shared.sockets()::close));
    channels.close();
  }
}
