package squall.core.mix;

import java.util.Set;

/** Each history has only some of these, so that the few which meet in a bug meet often. */
enum Feature {
  ROWS,
  ESTIMATES,
  SLICES,
  POOLS,
  TEAMS,
  RESOURCES,
  AFTER,
  EACH,
  RERUNS,
  REPORTS,
  FILES,
  ONCE,
  GROW,
  SINGLES,
  PLAIN,
  SPREAD,
  CAPPED,
  MAX_FAILURES,
  SETUP,
  IMAGES,
  PRODUCT,
  NOTIFY,
  RETRIES,
  /** Settings that a partition only passes on to workers. */
  PASSED_ON,
  HOLD,
  CANCEL,
  PRIORITIZE,
  UPDATE,
  REQUEUE,
  FAIL,
  WAIVE,
  DELETE,
  PREVIEW,
  FILTERS,
  AT_ONCE,
  QUEUE_ACTS,
  REVIEWS,
  TROUBLE,
  LATE,
  SAVES,
  EARLIER,
  LANE_ROOM,
  POLICIES,
  BURSTS,
  QUERIES,
  CHORES,
  NAMELESS,
  /** Reports that do not suit their job. */
  WILD,
  ROLL_CALLS,
  RESTORE,
  APART,
  RECALL,
  ODD_NUMBERS,
  KEYS,
  MANY_WORKERS,
  BIG,
  FUZZ,
  ODD_INDEXES,
  /** Few jobs, with many attempts each. */
  MARATHON,
  /** It begins with entries of an earlier format. */
  UPGRADE,
  /** A partition goes back to a copy of itself. */
  LOSS;

  static final Set<Feature> RARE =
      Set.of(NAMELESS, RESTORE, BIG, WILD, ODD_NUMBERS, MARATHON, UPGRADE, LOSS);

  static final Set<Feature> FROM_FORMAT_11 =
      Set.of(UPDATE, REQUEUE, FAIL, GROW, PREVIEW, EARLIER, BURSTS);
}
