package squall.rig.run;

import java.util.List;
import squall.api.Job;
import squall.rig.history.Event;
import squall.rig.part.PartId;

/** What reaches the referee's thread from the others. */
sealed interface Delivery {
  /** Some history, and when it arrived. */
  record Events(List<Event> events, long arrivedMs) implements Delivery {}

  /** A part has stopped in good order, or has been lost. */
  record PartEnded(PartId part, boolean lost, long lastHeardMs) implements Delivery {}

  /** Jobs that the referee had read. */
  record Page(List<Event> reads, boolean readBack) implements Delivery {}

  /** Jobs that were read for their attempts. */
  record Attempts(List<Job> jobs) implements Delivery {}

  /** A poll of orphans was given up at this time. */
  record PollFailed(long atMs) implements Delivery {}

  /** Jobs that could not be read back. */
  record Unreadable(List<String> jobs, String cause) implements Delivery {}
}
