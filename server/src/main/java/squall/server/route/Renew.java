package squall.server.route;

import java.util.Arrays;
import java.util.List;
import squall.api.LeaseRef;
import squall.core.model.JobId;
import squall.core.proto.Renewals;

/**
 * Extends some leases of one partition, and answers with those that are lost or have a new
 * priority. It holds bare numbers: a million leases may be waiting, and an object for each would
 * stall the collector.
 */
public final class Renew implements PartitionCommand {
  private static final int NUMBERS_IN_LEASE = 2;

  private final Reply<List<LeaseRef>> reply;

  /** For each lease its batch, and then its index above its epoch. */
  private long[] numbers = new long[4 * NUMBERS_IN_LEASE];

  private int used;

  public Renew(Reply<List<LeaseRef>> reply) {
    this.reply = reply;
  }

  /** Only before it is sent. */
  public void add(JobId job, int epoch) {
    if (used == numbers.length) {
      numbers = Arrays.copyOf(numbers, 2 * used);
    }
    numbers[used++] = job.batch();
    numbers[used++] = (long) job.index() << Integer.SIZE | Integer.toUnsignedLong(epoch);
  }

  @Override
  public Reply<List<LeaseRef>> reply() {
    return reply;
  }

  @Override
  public int bytes() {
    return 96 + Long.BYTES * numbers.length;
  }

  @Override
  public Traffic traffic() {
    return Traffic.RENEWALS;
  }

  int count() {
    return used / NUMBERS_IN_LEASE;
  }

  void addTo(Renewals.Builder renewals) {
    for (int lease = 0; lease < count(); lease++) {
      renewals.addBatches(batch(lease)).addIndexes(index(lease)).addEpochs(epoch(lease));
    }
  }

  LeaseRef.Builder describe(int lease) {
    JobId job = new JobId(batch(lease), index(lease));
    return LeaseRef.newBuilder().setJobId(job.toString()).setEpoch(epoch(lease));
  }

  private long batch(int lease) {
    return numbers[lease * NUMBERS_IN_LEASE];
  }

  private int index(int lease) {
    return (int) (numbers[lease * NUMBERS_IN_LEASE + 1] >>> Integer.SIZE);
  }

  private int epoch(int lease) {
    return (int) numbers[lease * NUMBERS_IN_LEASE + 1];
  }
}
