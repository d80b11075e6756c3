package squall.simulation.fault;

/** All that a {@link Nemesis} can do. Each run draws a few of them, so that those meet often. */
public enum Fault {
  CRASH,
  /** A crash between two changes to the disk. */
  CRASH_MID_WRITE,
  POWER_LOSS_EVERYWHERE,
  /** Most disks stall just before, and one that did not may be lost. */
  POWER_LOSS_AFTER_STALLS,
  /** An old, empty or damaged disk. */
  DISK_LOSS,
  /** A disk is lost while the leader is down and the third replica lags. */
  DISK_LOSS_AT_THE_WORST_TIME,
  /** Of five, two are cut off for long and then a third, and the last two lose their disks. */
  DISK_LOSS_AFTER_LONG_CUTS,
  /** A disk runs on another machine for a while, and an old copy then starts on the first. */
  OLD_DISK_ON_A_FORMER_MACHINE,
  FULL_DISK,
  SLOW_DISK,
  STALLED_DISK,
  SLOW_PROCESSOR,
  ISOLATED_SERVER,
  SPLIT_IN_TWO,
  /** Any set of links, each in one direction. */
  ONE_WAY_CUTS,
  /** Lost, late and reordered messages. */
  BAD_NETWORK,
  /** One link or all of a server's are lossy, long or narrow, for long enough to hand over. */
  BAD_LINK,
  /** A cut, a crash or a pause just as a vote, a change of members or the like is sent. */
  AT_A_DELICATE_MOMENT,
  /** A split in two, at a change of members that is brought on for the purpose. */
  AT_A_CHANGE_OF_MEMBERS,
  PAUSED_SERVER,
  /** Its peers' messages are lost meanwhile, so it wakes with no idea that it was deposed. */
  PAUSED_AND_CUT_OFF_SERVER,
  CLOCK_JUMP,
  ROLLING_RESTART,
  ADDED_SERVER,
  REMOVED_SERVER,
  /** A server is gone for good, declared lost and replaced. */
  LOST_SERVER,
  /** A server is gone for good, and a spare takes its place with no command. */
  DEAD_SERVER,
  PAUSED_WORKER,
  CUT_OFF_WORKER,
  BROKEN_STREAM,
  VANISHED_WORKER,
  RECLAIMED_WORKER
}
