package squall.client.files;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import squall.api.AsIsGlobs;
import squall.api.Input;
import squall.api.ObjectsGrpc;
import squall.api.TextFiles;
import squall.api.UploadRequest;
import squall.api.Uploader;
import squall.client.SquallException;

/**
 * Uploads inputs, and keeps them in the store while it is open. Close it once the jobs that name
 * them are submitted. For one thread at a time.
 */
public final class InputUpload implements AutoCloseable {
  private static final int KEEP_ALIVE_S = 30;
  private static final String ID = "upload";

  private final UploadRecord record;
  private final Uploads uploads;
  private final Transfer transfer;
  private final OpenInputs open;
  private final List<Input> toCheck = new ArrayList<>();
  private final CountDownLatch closed = new CountDownLatch(1);

  InputUpload(Calls calls, UploadRecord record, Transfer transfer, OpenInputs open)
      throws IOException {
    this.open = open;
    this.record = record;
    this.transfer = transfer;
    AtomicReference<Uploader> uploader = new AtomicReference<>(Uploader.getDefaultInstance());
    transfer.persist(() -> uploader.set(resumeOrBegin(calls)));
    record.put(ID, uploader.get().getUpload());
    uploads = new Uploads(calls, uploader.get(), record);
    Streams.THREADS.execute(() -> keepAlive(calls, uploader.get()));
  }

  private Uploader resumeOrBegin(Calls calls) {
    String earlier = record.get(ID);
    if (earlier != null) {
      try {
        return keep(calls, Uploader.newBuilder().setUpload(earlier).build());
      } catch (SquallException e) {
        if (e.isTemporary()) {
          throw e;
        }
      }
    }
    record.clear();
    return keep(calls, Uploader.getDefaultInstance());
  }

  /** Uploads a file or a folder, which a job is to find under this name. */
  public Input add(String name, Path source, String... asIs) throws IOException {
    return add(LocalInput.of(name, source), asIs);
  }

  /**
   * The client's submissions refuse a text file in it that has Windows line ends, or is for another
   * scheduler.
   *
   * @param asIs globs of the files that are meant to be so, by their paths in the job's folder
   */
  public Input add(LocalInput local, String... asIs) throws IOException {
    TextFiles texts = local.texts(new AsIsGlobs(List.of(asIs)), path -> false);
    Input input = addAsIs(local);
    if (texts.haveFaults()) {
      open.texts.put(input, texts);
      toCheck.add(input);
    }
    return input;
  }

  /** The same, but none of its files is checked. */
  public Input addAsIs(LocalInput local) throws IOException {
    try {
      var files = uploads.files(local.files(), local.folderTimes(), transfer);
      return local.input().toBuilder().setFiles(files).build();
    } catch (StoreUnavailableException | InterruptedIOException | SquallException e) {
      record.close();
      throw e;
    }
  }

  @Override
  public void close() {
    toCheck.forEach(open.texts::remove);
    record.remove();
    closed.countDown();
  }

  private void keepAlive(Calls calls, Uploader uploader) {
    try {
      while (!closed.await(KEEP_ALIVE_S, SECONDS)) {
        try {
          keep(calls, uploader);
        } catch (SquallException e) {
          // If it lapses, the next upload or the submission says so.
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static Uploader keep(Calls calls, Uploader uploader) {
    UploadRequest request = UploadRequest.newBuilder().setUploader(uploader).build();
    String id = calls.call(ObjectsGrpc.getUploadMethod(), request).getUpload();
    return Uploader.newBuilder().setUpload(id).build();
  }
}
