package squall.rig.traffic;

/** Status reads that are each sent once, and wait for as long as their server likes. */
final class ReadFlood extends PooledSender {
  private final StatusReads reads;

  ReadFlood(Share share, double own) {
    super(share, _ -> Connection.Reading.FAST);
    reads = new StatusReads(share, own);
  }

  @Override
  boolean send(long dueMs) {
    KnownJobs.Known job = reads.pick();
    return pool.offer((connection, _) -> reads.start(connection, job, end -> count(end, dueMs)));
  }
}
