package squall.rig.part;

import java.util.function.Consumer;
import squall.rig.history.Event;

/** The work of one part. */
public interface Actor {
  /** Sets the work going, and returns. Any thread may write to the history. */
  void start(Consumer<Event> history);

  /** Stops the work, and returns once nothing more will be written. */
  void stop() throws InterruptedException;
}
