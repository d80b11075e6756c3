package squall.rig.fleet;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import squall.rig.history.Event;
import squall.rig.part.Loops;
import squall.rig.scenario.FleetPlan.Life;

/** A running machine, and what the outside world can do to it. One loop makes all calls. */
interface Machine {
  void warn(Duration warning);

  void pause();

  void resume();

  /** It goes silent for good, with its sockets left open. */
  void vanish();

  /** Frees whatever it still has. */
  void remove();

  /**
   * What a new machine is given.
   *
   * @param onExit to be run on the loop if its worker ends by itself
   */
  record Berth(Life life, Loops loops, EventLoop loop, Consumer<Event> history, Runnable onExit) {
    String name() {
      return "rig-" + life.number();
    }

    String zone() {
      return "zone-" + life.zone();
    }
  }

  /** Starts machines of one kind. */
  interface Maker {
    /** Runs a task, on any thread, once the host can take another {@link #start}. */
    default void whenReady(Runnable task) {
      task.run();
    }

    Machine start(Berth berth);

    /** The sockets that its machines have open to the servers. */
    int connections();

    /** Ends all its machines. Their loops have halted. */
    void close() throws InterruptedException;
  }
}
