package squall.server.speed;

import java.util.List;
import squall.server.proto.LifeTable;

/** How long the jobs of one kind last, on the whole fleet. Ages are classes of {@link Ages}. */
final class Survival {
  static final Survival UNKNOWN = new Survival(List.of());

  /** The share that reach each class, as far as any job has been seen. */
  private final double[] reach;

  /** Takes each server's table. */
  Survival(List<LifeTable> tables) {
    int classes = tables.stream().mapToInt(LifeTable::getExposedCount).max().orElse(0);
    reach = new double[classes + 1];
    reach[0] = 1;
    for (int age = 0; age < classes; age++) {
      double exposed = 0;
      double ended = 0;
      for (LifeTable table : tables) {
        if (age < table.getExposedCount()) {
          exposed += table.getExposed(age);
          ended += table.getEnded(age);
        }
      }
      reach[age + 1] = reach[age] * (ended == 0 ? 1 : 1 - ended / Math.max(ended, exposed));
    }
  }

  /** Whether some job has been seen to get this far. */
  boolean covers(int age) {
    return age < reach.length - 1;
  }

  /** The share of jobs that get this far. None is known to end past the oldest. */
  double reaches(int age) {
    return reach[Math.clamp(age, 0, reach.length - 1)];
  }

  /** The share that end in this class or beside it. All may end just past the oldest. */
  double endsNear(int age) {
    return reaches(age - 1) - (covers(age + 1) ? reaches(age + 2) : 0);
  }
}
