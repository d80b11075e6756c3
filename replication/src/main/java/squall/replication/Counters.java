package squall.replication;

/**
 * Figures for metrics. The first four are levels; the rest count from this start.
 *
 * @param replicas partitions of which this server holds a copy
 * @param leaders partitions that it leads
 * @param leaderless partitions for which it knows no leader
 * @param logBytes the size of the log on disk
 * @param elections times that a replica here became leader
 */
public record Counters(
    int replicas,
    int leaders,
    int leaderless,
    long logBytes,
    long logBytesWritten,
    long logSyncs,
    long elections,
    long saves,
    long snapshotBytesSent,
    long snapshotsInstalled) {}
