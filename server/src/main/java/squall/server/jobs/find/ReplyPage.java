package squall.server.jobs.find;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import squall.api.Limits;

/** The jobs of one reply, up to a number and about a size. */
public final class ReplyPage<T extends MessageLite> {
  /** A page with this much is full. Its last jobs may add a quarter. */
  public static final int BYTES = Limits.PAGE_BYTES - (1 << 20);

  /** A partition gives one job more than it is asked for, and that may take most of a page. */
  private static final int MOST_ASKED_BYTES = 1 << 20;

  /** What a job takes in a reply beyond its own bytes. */
  static final int FRAMING_BYTES = 4;

  private final List<T> jobs = new ArrayList<>();
  private final int size;
  private final int maxBytes;
  private long bytes;

  public ReplyPage(int size) {
    this(size, BYTES);
  }

  public ReplyPage(int size, int maxBytes) {
    this.size = size;
    this.maxBytes = maxBytes;
  }

  public void add(T job) {
    jobs.add(job);
    bytes += job.getSerializedSize() + FRAMING_BYTES;
  }

  /** Whether it can take jobs that go in all together or not at all. An empty page always can. */
  public boolean canTake(List<T> more) {
    long moreBytes = 0;
    for (T job : more) {
      moreBytes += job.getSerializedSize() + FRAMING_BYTES;
    }
    return more.isEmpty()
        || jobs.isEmpty()
        || (!isFull() && bytes + moreBytes <= BYTES + BYTES / 4);
  }

  public boolean isFull() {
    return room() <= 0 || bytes >= maxBytes;
  }

  /** Topping up such a page would cost more than it saves. */
  public boolean isMostlyFull() {
    return room() <= size / 8 || bytes >= maxBytes / 2;
  }

  public int room() {
    return size - jobs.size();
  }

  public int roomBytes() {
    return (int) Math.max(1, maxBytes - bytes);
  }

  /** What to ask of each of so many partitions, so that an empty page can take any one's answer. */
  public int bytesToAsk(int partitions) {
    return Math.min(MOST_ASKED_BYTES, Math.ceilDiv(roomBytes(), partitions));
  }

  public long bytes() {
    return bytes;
  }

  public List<T> jobs() {
    return jobs;
  }
}
