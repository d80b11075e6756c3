package squall.server.route;

import squall.core.proto.Hints;

/** Keeps what partitions say, with every answer, about the work that waits in them. */
public interface HintListener {
  /** The version of the newest hints heard from a partition, or 0. Any thread may ask. */
  long version(int partition);

  void heard(int partition, Hints hints);

  /** The partition is not answering. That holds until it is heard again. */
  void stalled(int partition);

  /** Whether it has commands of its own, which bring as many hints as a crowded server needs. */
  default boolean hearsByItself() {
    return false;
  }
}
