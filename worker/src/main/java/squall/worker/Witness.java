package squall.worker;

import java.util.List;
import java.util.function.Consumer;
import squall.api.Job;

/**
 * What a worker that doubts itself can learn about the rest of the fleet. Each question is answered
 * once, on the worker's scheduler, within a few seconds.
 */
public interface Witness {
  /** Knows of no other machine, so every failure is reported as it is. */
  Witness NONE =
      new Witness() {
        @Override
        public void fleet(Consumer<Census> answer) {
          answer.accept(Census.UNKNOWN);
        }

        @Override
        public void jobs(List<String> ids, Consumer<List<Job>> answer) {
          answer.accept(List.of());
        }
      };

  void fleet(Consumer<Census> answer);

  /** Reads jobs' states. The answer is empty if the servers could not be asked. */
  void jobs(List<String> ids, Consumer<List<Job>> answer);

  /** The whole fleet, the asker included. */
  record Census(long machines, long busySlots) {
    public static final Census UNKNOWN = new Census(0, 0);
  }
}
