package squall.replication.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.replication.Answer;
import squall.replication.routing.Services;
import squall.replication.wire.ShareCall;
import squall.replication.wire.ShareReply;

/** Calls to the servers that have shares of one backup. Replies come on the services' loop. */
record ShareCalls(Services services, long backup) {
  private static final long DROP_MS = 1_000;

  /** The reply is null if the server gave none. */
  void send(
      String server, ShareCall.Builder call, long timeoutMs, Consumer<@Nullable ShareReply> done) {
    services.call(
        server,
        Shares.SERVICE,
        call.setBackup(backup).build().toByteString(),
        timeoutMs,
        answer -> done.accept(parse(answer)));
  }

  void drop(String server) {
    send(server, ShareCall.newBuilder().setDrop(true), DROP_MS, _ -> {});
  }

  private static @Nullable ShareReply parse(Answer answer) {
    try {
      return answer instanceof Answer.Value(var bytes) ? ShareReply.parseFrom(bytes) : null;
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("A peer's reply about a backup cannot be parsed.", e);
    }
  }
}
