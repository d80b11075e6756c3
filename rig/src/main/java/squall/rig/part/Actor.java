package squall.rig.part;

import java.util.function.Consumer;
import squall.rig.history.Event;
import squall.rig.history.Hit;

/** The work of one part. */
public interface Actor {
  /** Sets the work going, and returns. Any thread may write to the history. */
  void start(Consumer<Event> history);

  /** Learns which servers a fault hits. Only the parts beside servers are told. */
  default void hear(Hit hit) {}

  /** Stops the work, and returns once nothing more will be written. */
  void stop() throws InterruptedException;
}
