package squall.simulation.client;

import com.google.protobuf.ByteString;
import squall.api.CheckpointRequest;
import squall.api.Done;
import squall.simulation.check.Check;
import squall.simulation.cluster.Servers;
import squall.simulation.cluster.SimServer;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/** Sends one server far more at once than it has memory for: checkpoints of a lease never given. */
public record Flooder(Stage stage, Servers servers, Submitter submitter) {
  private static final int BUFFERS_IN_FLOOD = 24;
  private static final ByteString DATA = ByteString.copyFrom(new byte[8 << 10]);

  public void flood() {
    if (submitter.receipts().isEmpty()) {
      return;
    }
    CheckpointRequest request =
        CheckpointRequest.newBuilder()
            .setId(stage.any(submitter.receipts()).ids().getFirst())
            .setEpoch(Integer.MAX_VALUE)
            .setSequence(1)
            .setData(DATA)
            .build();
    Wire wire = new Wire(stage, servers);
    SimServer server = servers.any();
    stage.trace().count("floods", 1);
    for (long i = 0; i < BUFFERS_IN_FLOOD * stage.setup().bufferBytes() / DATA.size(); i++) {
      wire.<Done>call(
          server,
          (front, caller) -> front.leases().saveCheckpoint(request, caller),
          reply -> stage.trace().require(!reply.isOk(), Check.ONE_RESULT, "A flood was accepted."));
    }
  }
}
