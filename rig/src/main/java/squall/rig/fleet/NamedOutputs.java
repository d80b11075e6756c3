package squall.rig.fleet;

import com.google.common.hash.Hashing;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import squall.api.ObjectsGrpc;
import squall.api.Stored;
import squall.api.UploadReply;
import squall.api.UploadRequest;
import squall.worker.Scheduler;
import squall.worker.network.NetworkLink;

/** Gives the servers all the work of a stored output, and the store none. */
record NamedOutputs(NetworkLink link, Scheduler scheduler) {
  private static final int BYTES = 100_000;
  private static final int AGAIN_MS = 500;

  /** It asks until it has an address, or the attempt is over. */
  void name(String job, int epoch, String path, BooleanSupplier over, Consumer<Stored> done) {
    UploadRequest.Builder request = UploadRequest.newBuilder();
    request.getUploaderBuilder().setJobId(job).setEpoch(epoch);
    request.addObjectsBuilder().setLabel("files").setBytes(BYTES);
    CompletableFuture<UploadReply> reply = new CompletableFuture<>();
    link.ask(ObjectsGrpc.getUploadMethod(), request.build(), reply);
    var _ =
        reply.whenCompleteAsync(
            (addresses, failure) -> {
              if (failure == null) {
                done.accept(stored(path, addresses.getDestinations(0).getName()));
              } else if (!over.getAsBoolean()) {
                scheduler.schedule(AGAIN_MS, () -> name(job, epoch, path, over, done));
              }
            },
            scheduler);
  }

  private static Stored stored(String path, String object) {
    Stored.Builder stored = Stored.newBuilder();
    String digest = Hashing.sha256().hashUnencodedChars(object).toString();
    stored
        .getFilesBuilder()
        .setCount(1)
        .setBytes(BYTES)
        .addFilesBuilder()
        .setPath(path)
        .setObject(object)
        .setBytes(BYTES)
        .setSha256(digest);
    return stored.build();
  }
}
