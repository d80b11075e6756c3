package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.INVALID;

import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import squall.api.AdoptStoreRequest;
import squall.api.Done;
import squall.api.DownloadReply;
import squall.api.DownloadRequest;
import squall.api.FinishUploadRequest;
import squall.api.GetStoreRequest;
import squall.api.ObjectsGrpc;
import squall.api.ReadObjectReply;
import squall.api.ReadObjectRequest;
import squall.api.ResolveInputReply;
import squall.api.ResolveInputRequest;
import squall.api.SetStoreRequest;
import squall.api.StoreStatus;
import squall.api.UnpinRequest;
import squall.api.UploadReply;
import squall.api.UploadRequest;
import squall.platform.Loop;
import squall.server.FrontParts;
import squall.server.call.Caller;
import squall.server.call.Calls;
import squall.server.chores.OutboxRelay;
import squall.server.jobs.find.Finder;
import squall.server.jobs.input.Checks;
import squall.server.jobs.read.Privacy;
import squall.server.proto.Location;
import squall.server.proto.Place;
import squall.server.store.ObjectStore;
import squall.server.store.PartitionRecords;
import squall.server.store.buckets.Buckets;

/** The store: its setting, and addresses in it. No object's bytes pass here, but a browser's. */
public final class ObjectsService extends ObjectsGrpc.ObjectsImplBase {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectsService.class);

  private final Loop loop;
  private final ObjectStore store;
  private final Uploads uploads;
  private final Downloads downloads;
  private final JobInputs inputs;
  private final StoreChanges changes;
  private final Pins pins;
  private final Adoption adoption;
  private final Censuses censuses;

  /** Call it on the front's loop. */
  public ObjectsService(FrontParts parts, OutboxRelay relay) {
    loop = parts.loop();
    store = parts.store();
    uploads = new Uploads(parts);
    downloads = new Downloads(parts, new Privacy(new Finder(parts.partitions(), relay)));
    inputs = new JobInputs(new PartitionRecords(parts.partitions()));
    changes = new StoreChanges(parts);
    pins = new Pins(parts);
    adoption = new Adoption(parts, store);
    censuses = new Censuses(parts);
    new Collector(parts, pins).start();
  }

  public Pins pins() {
    return pins;
  }

  @Override
  public void upload(UploadRequest request, StreamObserver<UploadReply> caller) {
    Calls.answer(loop, caller, () -> uploads.upload(request, Caller.TOKEN.get()));
  }

  @Override
  public void finishUpload(FinishUploadRequest request, StreamObserver<Done> caller) {
    Calls.answer(loop, caller, () -> uploads.finish(request, Caller.TOKEN.get()));
  }

  @Override
  public void download(DownloadRequest request, StreamObserver<DownloadReply> caller) {
    Calls.answer(loop, caller, () -> downloads.download(request, Caller.TOKEN.get()));
  }

  @Override
  public void readObject(ReadObjectRequest request, StreamObserver<ReadObjectReply> caller) {
    Calls.answer(loop, caller, () -> downloads.read(request, Caller.TOKEN.get()));
  }

  @Override
  public void resolveInput(ResolveInputRequest request, StreamObserver<ResolveInputReply> caller) {
    Calls.answer(loop, caller, () -> inputs.resolve(request));
  }

  @Override
  public void getStore(GetStoreRequest request, StreamObserver<StoreStatus> caller) {
    Calls.answerOnLoop(loop, caller, () -> store.latest().thenCompose(_ -> status()));
  }

  @Override
  public void setStore(SetStoreRequest request, StreamObserver<StoreStatus> caller) {
    String by = Caller.TOKEN.get().getName();
    Calls.answer(
        loop,
        caller,
        () -> {
          if (request.getGoneCount() > 0 && !request.getOnly()) {
            throw INVALID.because("To give up a store that is gone, add --only.");
          }
          Location location =
              Checks.parsed(
                  () ->
                      Buckets.parse(request.getUrl(), request.getEndpoint(), request.getRegion()));
          return () ->
              changes
                  .set(location, request)
                  .thenAccept(
                      setting ->
                          LOG.info(
                              "Token {} set the store, which is {}",
                              by,
                              setting.getPlacesList().getLast().getLocation().getUrl()))
                  .thenCompose(_ -> status());
        });
  }

  @Override
  public void unpin(UnpinRequest request, StreamObserver<Done> caller) {
    String by = Caller.TOKEN.get().getName();
    Calls.answerOnLoop(
        loop,
        caller,
        () ->
            pins.remove(request.getId())
                .thenApply(
                    _ -> {
                      LOG.info("Token {} let go of the pin {}", by, request.getId());
                      return Done.getDefaultInstance();
                    }));
  }

  @Override
  public void adoptStore(AdoptStoreRequest request, StreamObserver<StoreStatus> caller) {
    String by = Caller.TOKEN.get().getName();
    Calls.answerOnLoop(
        loop,
        caller,
        () ->
            adoption
                .adopt()
                .thenRun(() -> LOG.info("Token {} had this cluster adopt the store's objects", by))
                .thenCompose(_ -> status()));
  }

  private CompletableFuture<StoreStatus> status() {
    Location location = store.last().map(Place::getLocation).orElse(null);
    if (location == null) {
      return completedFuture(StoreStatus.getDefaultInstance());
    }
    return censuses
        .read()
        .thenCombine(
            pins.list(),
            (counted, pinned) ->
                counted.toBuilder()
                    .setUrl(location.getUrl())
                    .setEndpoint(location.getEndpoint())
                    .setRegion(location.getRegion())
                    .addAllPins(pinned)
                    .setAwaitsAdoption(adoption.isAwaited())
                    .addAllEarlierUrls(earlierUrls(location))
                    .build());
  }

  private List<String> earlierUrls(Location current) {
    return store.setting().getPlacesList().stream()
        .flatMap(it -> Stream.concat(it.getEarlierList().stream(), Stream.of(it.getLocation())))
        .filter(it -> !it.equals(current))
        .map(Location::getUrl)
        .distinct()
        .toList();
  }
}
