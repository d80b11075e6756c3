package squall.server.fleet;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.jobs.input.Stamp;

/** Reads and changes the cluster's settings from the front's loop. */
public final class ClusterSettingsClient {
  private static final int REFRESH_TIMEOUT_MS = 4_000;

  private ClusterSettingsClient() {}

  /** Completes once this server's copy has every change that was answered before this call. */
  public static CompletableFuture<Answer> refresh(FrontParts parts) {
    return Calls.<Answer>ask(
            done -> parts.cluster().refreshSettings(REFRESH_TIMEOUT_MS, parts.loop(), done))
        .thenApply(answer -> ifDone(answer, "The fleet's settings are out of reach"));
  }

  /** Sets a value, or with null removes it, whatever it was. A repeat changes nothing. */
  public static CompletableFuture<Answer> change(
      FrontParts parts, String key, @Nullable ByteString value, Stamp stamp) {
    return update(parts, key, _ -> value, stamp);
  }

  /** The same, for a value that follows from the present one. */
  public static CompletableFuture<Answer> update(
      FrontParts parts, String key, UnaryOperator<@Nullable ByteString> edit, Stamp stamp) {
    Cluster cluster = parts.cluster();
    return refresh(parts)
        .thenCompose(
            _ -> {
              // A repeat goes to the directory too, whose answer waits until all servers have it.
              var _ = stamp.isDoneIn(cluster);
              ByteString expected = cluster.settings().get(key);
              ByteString value = edit.apply(expected);
              return Calls.<Answer>ask(
                  done ->
                      cluster.changeSetting(
                          key, expected, value, stamp.receipt(), parts.loop(), done));
            })
        .thenApply(answer -> ifDone(answer, "The change may not be saved"));
  }

  private static Answer ifDone(Answer answer, String otherwise) {
    return switch (answer) {
      case Answer.Value _ -> answer;
      case Answer.Refused(String reason) -> throw unsure(otherwise, reason);
      case Answer.Unknown(String reason) -> throw unsure(otherwise, reason);
    };
  }

  private static Refusal unsure(String what, String reason) {
    return Refusal.Kind.UNAVAILABLE.because(what + " (" + reason + "). Repeat the call.");
  }
}
