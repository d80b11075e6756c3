package squall.worker.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import squall.api.Lease;
import squall.worker.linux.Spawner;

/** An attempt's folder: the one that it runs in, and beside that the files it shares with us. */
record JobFolder(Path root) {
  Path work() {
    return root.resolve("work");
  }

  Path checkpoint() {
    return root.resolve("checkpoint");
  }

  Path result() {
    return root.resolve("result");
  }

  Path output() {
    return root.resolve("output");
  }

  /** Fills it first, and only then gives it away, so that no job can steer the worker's writes. */
  void create(Lease lease, squall.api.Files files, Output output, JobUser user) throws IOException {
    Files.createDirectory(root);
    ShippedFileCache.layOut(files, work(), user);
    if (lease.getCheckpoint().getSequence() > 0) {
      Spawner.writeNew(checkpoint(), lease.getCheckpoint().getData());
      user.give(checkpoint());
    }
    // Nothing but the finally script could ever read the whole output.
    if (!lease.getSpec().getFinallyScript().isEmpty()) {
      output.copyTo(Files.newOutputStream(output(), StandardOpenOption.CREATE_NEW));
      user.give(output());
    }
    user.giveAlone(root);
  }
}
