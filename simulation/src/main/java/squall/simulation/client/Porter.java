package squall.simulation.client;

import java.io.IOException;
import java.util.function.Consumer;
import squall.api.Destination;
import squall.api.Done;
import squall.api.FileSet;
import squall.api.FinishUploadRequest;
import squall.api.NewObject;
import squall.api.ObjectRef;
import squall.api.StoredFile;
import squall.api.UploadReply;
import squall.api.UploadRequest;
import squall.api.Uploader;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/** Uploads objects, whole or in parts, for as long as the servers give it addresses. */
public record Porter(Stage stage, Wire wire) {
  private static final String DIGEST = "0".repeat(64);
  private static final int IN_PARTS = 40 << 20;

  public static FileSet asFiles(ObjectRef object) {
    StoredFile.Builder file = StoredFile.newBuilder().setPath("out").setObject(object.getName());
    file.setBytes(object.getBytes()).setSha256(DIGEST);
    return FileSet.newBuilder().addFiles(file).setCount(1).setSha256(DIGEST).build();
  }

  /** {@code refused} runs if the lease or the upload is over. */
  public void upload(
      Uploader by, NewObject.Builder object, Consumer<ObjectRef> done, Runnable refused) {
    object.setBytes(stage.oneIn(3) ? IN_PARTS : 1);
    UploadRequest request = UploadRequest.newBuilder().setUploader(by).addObjects(object).build();
    wire.<UploadReply>insist(
        (front, caller) -> front.objects().upload(request, caller),
        reply -> {
          if (reply.isOk()) {
            Uploader own = by.toBuilder().setUpload(reply.value().getUpload()).build();
            Destination to = reply.value().getDestinations(0);
            ObjectRef stored =
                ObjectRef.newBuilder()
                    .setName(to.getName())
                    .setBytes(object.getBytes())
                    .setSha256(DIGEST)
                    .build();
            Runnable again = () -> stage.after(1_000, () -> upload(own, object, done, refused));
            // Now and then it is still under way long after its lease.
            int takesMs = stage.oneIn(15) ? stage.anyScale(1_000, 200_000) : stage.between(0, 200);
            stage.after(takesMs, () -> send(own, to, () -> done.accept(stored), again));
          } else {
            refused.run();
          }
        });
  }

  private void send(Uploader by, Destination to, Runnable done, Runnable again) {
    try {
      for (String address : to.getUrlsList()) {
        stage.bucket().put(address, new byte[1]);
      }
    } catch (IOException _) {
      again.run();
      return;
    }
    if (to.getMultipartId().isEmpty()) {
      done.run();
      return;
    }
    FinishUploadRequest request =
        FinishUploadRequest.newBuilder()
            .setUploader(by)
            .setName(to.getName())
            .setMultipartId(to.getMultipartId())
            .build();
    wire.<Done>insist(
        (front, caller) -> front.objects().finishUpload(request, caller),
        reply -> (reply.isOk() ? done : again).run());
  }
}
