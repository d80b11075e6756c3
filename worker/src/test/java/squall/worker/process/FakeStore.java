package squall.worker.process;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import squall.api.Destination;
import squall.api.DownloadReply;
import squall.api.DownloadRequest;
import squall.api.NewObject;
import squall.api.UploadReply;
import squall.api.UploadRequest;
import squall.api.Uploader;
import squall.client.SquallException;
import squall.client.files.Calls;
import squall.client.files.Transfer;
import squall.client.files.Uploads;

/** The servers' calls for a store that is a folder. Until that is set, the cluster has none. */
public final class FakeStore implements Calls {
  final List<String> downloads = new CopyOnWriteArrayList<>();
  final AtomicInteger refusals = new AtomicInteger();
  volatile boolean down;

  private final AtomicInteger uploads = new AtomicInteger();
  private volatile @Nullable Path root;

  public static Transfer transfer() {
    return new Transfer(Transfer.FOR_EVER, _ -> {});
  }

  public void set(Path folder) throws IOException {
    root = Files.createDirectory(folder);
  }

  /** For a test's inputs. */
  public Uploads uploads() {
    return new Uploads(
        this, Uploader.newBuilder().setUpload("u" + uploads.incrementAndGet()).build());
  }

  Path object(String name) {
    if (root == null) {
      throw new SquallException(Status.Code.INVALID_ARGUMENT, "The cluster has no store.");
    }
    return root.resolve(name);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    if (down) {
      refusals.incrementAndGet();
      throw new SquallException(Status.Code.UNAVAILABLE, "It is down.");
    }
    return (R)
        switch (request) {
          case UploadRequest upload -> destinations(upload);
          case DownloadRequest download -> addresses(download.getNamesList());
          default -> throw new IllegalArgumentException(method.getFullMethodName());
        };
  }

  private UploadReply destinations(UploadRequest request) {
    UploadReply.Builder reply = UploadReply.newBuilder().setFolder(object(".").toString());
    for (NewObject wanted : request.getObjectsList()) {
      String name =
          request.getUploader().getUpload()
              + (wanted.getCheckpoint() > 0 ? "c" + wanted.getCheckpoint() : wanted.getLabel());
      reply.addDestinations(
          Destination.newBuilder().setName(name).addUrls(object(name).toUri().toString()));
    }
    return reply.build();
  }

  private DownloadReply addresses(List<String> names) {
    downloads.addAll(names);
    return DownloadReply.newBuilder()
        .setFolder(object("").toString())
        .addAllUrls(names.stream().map(name -> object(name).toUri().toString()).toList())
        .build();
  }
}
