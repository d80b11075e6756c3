package squall.rig.fleet;

import io.netty.channel.EventLoop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import squall.client.Channels;
import squall.rig.part.Script;

/** Starts machines inside this process. Each lives on one loop, together with its socket. */
final class SimulatedMachines implements Machine.Maker {
  private final Script script;
  private final int sharedPerLoop;
  private final Channels channels;
  private final AtomicInteger connections = new AtomicInteger();
  private final Map<EventLoop, Sockets> sockets = new ConcurrentHashMap<>();

  SimulatedMachines(Script script, int sharedPerLoop) {
    this.script = script;
    this.sharedPerLoop = sharedPerLoop;
    channels = new Channels(script.cluster(), 1);
  }

  @Override
  public Machine start(Machine.Berth berth) {
    return new SimulatedMachine(
        berth,
        script,
        sockets.computeIfAbsent(
            berth.loop(), loop -> new Sockets(channels, loop, sharedPerLoop, connections)));
  }

  @Override
  public int connections() {
    return connections.get();
  }

  @Override
  public void close() {
    sockets.forEach((loop, ofLoop) -> loop.execute(ofLoop::close));
    channels.close();
  }
}
