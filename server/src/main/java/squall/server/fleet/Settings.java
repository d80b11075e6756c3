package squall.server.fleet;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.replication.Receipt;
import squall.server.FrontParts;
import squall.server.call.Refusal;

/** Changes the cluster's settings from the front's loop. */
final class Settings {
  private static final int REFRESH_TIMEOUT_MS = 4_000;

  private Settings() {}

  /** Sets a value, or with null removes it, whatever it was. */
  static CompletableFuture<Answer> change(
      FrontParts parts, String key, @Nullable ByteString value) {
    Cluster cluster = parts.cluster();
    CompletableFuture<Answer> changed = new CompletableFuture<>();
    cluster.refreshSettings(
        REFRESH_TIMEOUT_MS,
        parts.loop(),
        refreshed -> {
          if (refreshed instanceof Answer.Value) {
            ByteString expected = cluster.settings().get(key);
            cluster.changeSetting(
                key, expected, value, Receipt.NONE, parts.loop(), changed::complete);
          } else {
            changed.complete(refreshed);
          }
        });
    return changed.thenApply(
        answer ->
            switch (answer) {
              case Answer.Value _ -> answer;
              case Answer.Refused(String reason) -> throw unsure(reason);
              case Answer.Unknown(String reason) -> throw unsure(reason);
            });
  }

  private static Refusal unsure(String reason) {
    return Refusal.Kind.UNAVAILABLE.because(
        "The change may not be saved (" + reason + "). Repeat it.");
  }
}
