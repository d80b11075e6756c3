package squall.server.jobs.read;

import com.google.protobuf.MessageLite;
import java.util.ArrayList;
import java.util.List;
import squall.api.Limits;

/** The jobs of one reply, up to a number and about a size. */
final class ReplyPage<T extends MessageLite> {
  /** Well under the limit for a reply, even as JSON and with a large job last. */
  static final int BYTES = Limits.REPLY_BYTES / 4;

  private final List<T> jobs = new ArrayList<>();
  private final int size;
  private long bytes;

  ReplyPage(int size) {
    this.size = size;
  }

  void add(T job) {
    jobs.add(job);
    bytes += job.getSerializedSize();
  }

  boolean isFull() {
    return room() <= 0 || bytes >= BYTES;
  }

  /** Topping up such a page would cost more than it saves. */
  boolean isMostlyFull() {
    return room() <= size / 8 || bytes >= BYTES / 2;
  }

  int room() {
    return size - jobs.size();
  }

  int roomBytes() {
    return (int) Math.max(1, BYTES - bytes);
  }

  long bytes() {
    return bytes;
  }

  List<T> jobs() {
    return jobs;
  }
}
