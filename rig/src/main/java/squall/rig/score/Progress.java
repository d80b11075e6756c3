package squall.rig.score;

/** How a run stands. Running jobs are those that machines believe they hold. */
public record Progress(
    long atMs,
    long machines,
    long liveSlots,
    long accepted,
    long running,
    long ended,
    long refused,
    int violations) {}
