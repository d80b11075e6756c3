package squall.replication.routing;

import java.util.Optional;
import squall.platform.Network;
import squall.replication.Answer;
import squall.replication.wire.CommitPosition;
import squall.replication.wire.Envelope;
import squall.replication.wire.Reply;

/** Answers as they travel between servers. */
final class Replies {
  private static final int MAX_BYTES = Network.MAX_MESSAGE_BYTES - (1 << 20);

  private Replies() {}

  static Envelope of(int group, long id, Answer answer) {
    return of(group, id, answer, Optional.empty());
  }

  static Envelope of(int group, long id, Answer answer, Optional<CommitPosition> work) {
    Reply.Builder reply = Reply.newBuilder().setId(id);
    work.ifPresent(reply::setWork);
    switch (answer) {
      case Answer.Value(var bytes) when bytes.size() > MAX_BYTES ->
          reply.setUnknown("An answer of " + bytes.size() + " bytes is too large to send.");
      case Answer.Value(var bytes) -> reply.setValue(bytes);
      case Answer.Refused(var reason) -> reply.setRefused(reason);
      case Answer.Unknown(var reason) -> reply.setUnknown(reason);
    }
    return Envelope.newBuilder().setGroup(group).setReply(reply).build();
  }

  static Envelope redirect(int group, long id) {
    return Envelope.newBuilder().setGroup(group).setReply(Reply.newBuilder().setId(id)).build();
  }

  static boolean isRedirect(Reply reply) {
    return reply.getAnswerCase() == Reply.AnswerCase.ANSWER_NOT_SET;
  }

  static Answer answer(Reply reply) {
    return switch (reply.getAnswerCase()) {
      case VALUE -> new Answer.Value(reply.getValue());
      case REFUSED -> new Answer.Refused(reply.getRefused());
      case UNKNOWN, ANSWER_NOT_SET -> new Answer.Unknown(reply.getUnknown());
    };
  }
}
