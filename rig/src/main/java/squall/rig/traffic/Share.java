package squall.rig.traffic;

import io.netty.channel.EventLoop;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import squall.rig.history.Event;
import squall.rig.part.Script;
import squall.rig.scenario.Traffic;

/**
 * What one loop needs to send its share of some traffic.
 *
 * @param index the traffic's place in the scenario
 * @param shares how many loops send it, in all parts
 */
record Share(
    Script script,
    int index,
    int shares,
    EventLoop loop,
    Dialer dialer,
    KnownJobs jobs,
    RandomGenerator random,
    Consumer<Event> history) {

  Traffic traffic() {
    return script.scenario().traffic().get(index);
  }

  int connections() {
    return Math.ceilDiv(traffic().connections(), shares);
  }

  long nowMs() {
    return script.clock().nowMs();
  }

  void record(Event.Builder event) {
    history.accept(event.setAtMs(nowMs()).build());
  }
}
