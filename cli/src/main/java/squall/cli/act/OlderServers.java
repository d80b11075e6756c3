package squall.cli.act;

import squall.api.AdminGrpc;
import squall.api.ClusterStatusRequest;
import squall.cli.CliException;
import squall.client.SquallClient;

/** A server passes over fields that it does not know, and carries out the rest of the request. */
final class OlderServers {
  private OlderServers() {}

  static void refuse(SquallClient client, String harm) {
    refuseBelow(1, client, harm);
  }

  /** The level is as in {@link squall.api.ClusterStatus#getApiLevel}. */
  static void refuseBelow(int level, SquallClient client, String harm) {
    var request = ClusterStatusRequest.getDefaultInstance();
    if (client.call(AdminGrpc.getGetClusterMethod(), request).getApiLevel() < level) {
      throw CliException.usage(
          "The servers are older than this command, and would %s. Upgrade them first.", harm);
    }
  }
}
