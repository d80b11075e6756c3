package squall.client;

import io.grpc.Status;
import java.util.Optional;
import squall.api.ActRequest;
import squall.api.ClusterStatus;
import squall.api.RerunRequest;
import squall.api.Token;

/**
 * A server passes over fields that it does not know, and carries out the rest of the request. This
 * is what a request needs of it.
 *
 * @param level as in {@link ClusterStatus#getApiLevel}
 */
record OlderServers(int level, String harm) {
  static Optional<OlderServers> harmTo(Object request) {
    if (request instanceof Token token && (token.getOwnOnly() || token.getValidForMs() != 0)) {
      return Optional.of(
          new OlderServers(4, "make a token that never expires, for anybody's jobs"));
    }
    if (request instanceof ActRequest act && act.hasExported()) {
      return Optional.of(new OlderServers(2, "delete reruns and waivers that the export lacks"));
    }
    if (request instanceof ActRequest act && act.getOlderThanMs() != 0) {
      return Optional.of(new OlderServers(1, "delete jobs of any age"));
    }
    if (request instanceof RerunRequest rerun
        && (rerun.hasSlots()
            || rerun.hasRetries()
            || rerun.hasDeadlineMs()
            || rerun.getRequireCount() > 0)) {
      return Optional.of(
          new OlderServers(3, "keep the original's slots, retries, labels and deadline"));
    }
    if (request instanceof RerunRequest rerun && (rerun.hasSetupScript() || rerun.hasFiles())) {
      return Optional.of(new OlderServers(1, "keep the original's setup and files"));
    }
    return Optional.empty();
  }

  void refuse(ClusterStatus cluster) {
    if (cluster.getApiLevel() < level) {
      throw new SquallException(
          Status.Code.FAILED_PRECONDITION,
          "The servers are older than this client, and would %s. Upgrade them first."
              .formatted(harm));
    }
  }
}
