package squall.rig.run;

import java.util.Optional;

/** Tells which partition has a job. Only the servers' own rules know that. */
public interface Partitioning {
  /** Empty if no job of a cluster with this many partitions could have that ID. */
  Optional<Integer> of(String job, int partitions);
}
