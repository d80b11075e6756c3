package squall.worker;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import squall.api.FitReply;
import squall.api.Job;
import squall.api.JobSpec;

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
          answer.accept(new Census(0, 0, true));
        }

        @Override
        public void fitting(JobSpec needs, Consumer<Optional<FitReply>> answer) {
          answer.accept(Optional.empty());
        }

        @Override
        public void jobs(List<String> ids, Consumer<List<Job>> answer) {
          answer.accept(List.of());
        }
      };

  void fleet(Consumer<Census> answer);

  /** Counts the machines that could run such a job, the asker included, if the servers say. */
  void fitting(JobSpec needs, Consumer<Optional<FitReply>> answer);

  /** Reads jobs' states. The answer is empty if the servers could not be asked. */
  void jobs(List<String> ids, Consumer<List<Job>> answer);

  /**
   * The fleet, the asker included.
   *
   * @param whole every server has counted its machines, and none was left out for being late
   */
  record Census(long machines, long busySlots, boolean whole) {
    public static final Census UNKNOWN = new Census(0, 0, false);

    boolean isOnlyMachine() {
      return whole && machines == 1;
    }
  }
}
