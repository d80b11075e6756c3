package squall.replication.replica;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.replication.Answer;

/**
 * A command or query in a leader's hands. At most one of its two callbacks runs, on the leader's
 * loop.
 *
 * @param witness the replica that passed it on, as it was then, if that takes part
 * @param redirect the replica no longer leads, and did nothing with it
 */
public record Request(
    Kind kind,
    ByteString body,
    long deadlineMs,
    @Nullable Witness witness,
    Consumer<Answer> callback,
    Runnable redirect) {
  /** What its body is. */
  public enum Kind {
    COMMAND,
    QUERY,

    /** A query that may be answered by a leader that has yet to hear that it is deposed. */
    PEEK,

    /** It is answered with itself if the leader's log has it, and otherwise with nothing. */
    POSITION
  }

  /** A replica that takes part in Raft, and how far it has come in that. */
  public record Witness(String server, int era, int term) {}

  /** With the entries that may be uncommitted before it, one still fits in a network message. */
  public static final int MAX_BYTES = 24 << 20;

  public static Answer tooLarge(ByteString body) {
    return new Answer.Refused(
        "A call of %d bytes is over the limit of %d.".formatted(body.size(), MAX_BYTES));
  }

  void answer(Answer answer) {
    callback.accept(answer);
  }
}
