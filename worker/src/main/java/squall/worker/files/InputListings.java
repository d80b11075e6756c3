package squall.worker.files;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import squall.api.Ids;
import squall.api.Input;
import squall.api.Lease;
import squall.api.ObjectsGrpc;
import squall.api.ResolveInputReply;
import squall.api.ResolveInputRequest;
import squall.api.SourceFiles;
import squall.api.StoredFile;
import squall.client.files.Downloads;
import squall.client.files.FileSets;
import squall.client.files.InputFiles;
import squall.client.files.Transfer;

/** Finds out which stored files a job's input is. The jobs of a sweep share what it learns. */
public final class InputListings {
  private static final int MOST_FILES = 500_000;

  /** Whose input it is matters: a lease is given only the objects that its own job names. */
  private record Key(String sweepOrJob, Input input) {}

  private final Transfers transfers;
  private final Turns<Key> turns = new Turns<>();
  private final Cache<Key, List<StoredFile>> lists =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_FILES)
          .<Key, List<StoredFile>>weigher((_, files) -> 100 + files.size())
          .expireAfterWrite(Duration.ofMinutes(5))
          .build();

  public InputListings(Transfers transfers) {
    this.transfers = transfers;
  }

  /** Waits for the servers and the store. Any thread may call this. */
  public InputFiles find(Lease lease, Input input, Transfer transfer) throws IOException {
    String path = InputFiles.path(input, lease.hasIndex(), lease.getIndex(), lease.getParamsMap());
    String own = String.valueOf(lease.getIndex());
    if (lease.hasIndex() && Ids.isSweep(input.getJob()) && (path + "/").startsWith(own + "/")) {
      // One look-up, where each machine would otherwise list the whole sweep.
      String job = Ids.ofSweepJob(input.getJob(), lease.getIndex());
      Input ofJob = input.toBuilder().setJob(job).build();
      String inside = path.substring(Math.min(path.length(), own.length() + 1));
      return InputFiles.require(ofJob, list(lease, ofJob, transfer), inside);
    }
    Key key = new Key(lease.hasIndex() ? Ids.sweepOf(lease.getJobId()) : lease.getJobId(), input);
    try (Turns.Turn _ = turns.take(key, transfer)) {
      // With --after-each, an older list may be from before the job that this one waited for.
      Optional<InputFiles> known =
          Optional.ofNullable(lists.getIfPresent(key)).flatMap(it -> InputFiles.select(it, path));
      if (known.isPresent()) {
        return known.get();
      }
      List<StoredFile> files = list(lease, input, transfer);
      lists.put(key, files);
      return InputFiles.require(input, files, path);
    }
  }

  private List<StoredFile> list(Lease lease, Input input, Transfer transfer) throws IOException {
    Downloads downloads = transfers.downloads(lease);
    if (input.getJob().isEmpty()) {
      return downloads.list(input.getFiles(), transfer);
    }
    ResolveInputRequest.Builder request =
        ResolveInputRequest.newBuilder()
            .setJobId(lease.getJobId())
            .setEpoch(lease.getEpoch())
            .setSource(input.getJob());
    List<StoredFile> files = new ArrayList<>();
    do {
      var page = new AtomicReference<>(ResolveInputReply.getDefaultInstance());
      transfer.persist(
          () ->
              page.set(
                  transfers.calls().call(ObjectsGrpc.getResolveInputMethod(), request.build())));
      for (SourceFiles source : page.get().getSourcesList()) {
        String folder = Ids.isSweep(input.getJob()) ? source.getFolder() : "";
        files.addAll(FileSets.below(folder, downloads.list(source.getFiles(), transfer)));
      }
      InputFiles.requireFew(input, files.size(), MOST_FILES);
      request.setCursor(page.get().getCursor());
      if (request.getCursor().isEmpty() && !page.get().getMayBeEmpty()) {
        InputFiles.requireSome(input, files.size());
      }
    } while (!request.getCursor().isEmpty());
    return FileSets.sorted(files);
  }
}
