package squall.server.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import squall.api.Ability;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.FileSet;
import squall.api.GetStoreRequest;
import squall.api.Input;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeaseRequest;
import squall.api.NewObject;
import squall.api.ObjectRef;
import squall.api.Pin;
import squall.api.ReadObjectRequest;
import squall.api.ReleaseRequest;
import squall.api.RenewRequest;
import squall.api.ResolveInputReply;
import squall.api.ResolveInputRequest;
import squall.api.SetStoreRequest;
import squall.api.StoreStatus;
import squall.api.Stored;
import squall.api.StoredFile;
import squall.api.UnpinRequest;
import squall.api.UploadReply;
import squall.api.UploadRequest;
import squall.api.Uploader;
import squall.core.model.ObjectName;
import squall.platform.sim.SimBucket;
import squall.server.TestCluster;
import squall.server.jobs.Desk;

/** A user and a worker at a test cluster that has a store. */
final class Depot {
  static final String URL = "s3://bucket/squall";
  static final int TEN_MINUTES_MS = 600_000;

  final Desk desk;
  final TestCluster cluster;
  final SimBucket bucket;
  List<Ability> abilities =
      List.of(Ability.ABILITY_FILES, Ability.ABILITY_REPORTS, Ability.ABILITY_OWED_CASES);
  private SimBucket current;
  private int calls;

  /** One method of the Objects service. */
  interface Method<Q, R> {
    void call(ObjectsService service, Q request, StreamObserver<R> caller);
  }

  Depot() {
    this(new TestCluster());
    setStore(URL);
  }

  Depot(TestCluster cluster) {
    this.cluster = cluster;
    desk = new Desk(cluster);
    bucket = cluster.bucket(URL);
    current = bucket;
  }

  <Q, R> R call(Method<Q, R> method, Q request) {
    ObjectsService service = cluster.front(calls++).objects();
    return cluster.<Q, R>call((sent, caller) -> method.call(service, sent, caller), request);
  }

  StoreStatus setStore(String url) {
    return call(ObjectsService::setStore, SetStoreRequest.newBuilder().setUrl(url).build());
  }

  StoreStatus setOnlyStore(String url, String... gone) {
    var request = SetStoreRequest.newBuilder().setUrl(url).setOnly(true).addAllGone(List.of(gone));
    return call(ObjectsService::setStore, request.build());
  }

  /** Only its pin. It gives its warning. */
  String backUp() {
    return backUp("");
  }

  String backUp(String key) {
    return cluster
        .await(cluster.front(1).objects().pins().around(key, () -> completedFuture(true)))
        .warning();
  }

  /** Another cluster, with this one's settings and stores but none of its jobs. */
  Depot restored() {
    return restored(2);
  }

  Depot restored(int seed) {
    TestCluster other = new TestCluster(seed, 3, 4, TestCluster.DEFAULTS);
    other.inherit(cluster);
    return new Depot(other);
  }

  List<Pin> pins() {
    return call(ObjectsService::getStore, GetStoreRequest.getDefaultInstance()).getPinsList();
  }

  void unpin(Pin pin) {
    call(ObjectsService::unpin, UnpinRequest.newBuilder().setId(pin.getId()).build());
  }

  String read(String object) {
    var request = ReadObjectRequest.newBuilder().setName(object).setBytes(100).build();
    return call(ObjectsService::readObject, request).getData().toStringUtf8();
  }

  /** Sets a store, and uploads there from now on. */
  SimBucket moveTo(String url) {
    setStore(url);
    current = cluster.bucket(url);
    return current;
  }

  /** Without the store's own markers. */
  List<String> objects() {
    return bucket.names().stream().filter(name -> ObjectName.parse(name).isPresent()).toList();
  }

  /** As many as can start, for a worker that can use the store. */
  List<Lease> leaseAll() {
    LeaseRequest.Builder request = LeaseRequest.newBuilder().setWorker("w1").setSlots(5_000);
    request.setWaitMs(300).addAllAbilities(abilities);
    List<Lease> leases = new ArrayList<>();
    while (leases.addAll(
        cluster.call(cluster.front(0).leases()::acquire, request.build()).getLeasesList())) {}
    return leases;
  }

  Lease lease() {
    List<Lease> leases = leaseAll();
    assertThat(leases).hasSize(1);
    return leases.getFirst();
  }

  /** Lets time pass, and renews these leases meanwhile. */
  void pass(int ms, Lease... held) {
    RenewRequest.Builder renewal = RenewRequest.newBuilder();
    for (Lease lease : held) {
      renewal.addLeases(
          LeaseRef.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch()));
    }
    for (int left = ms; left > 0; left -= 10_000) {
      cluster.advance(Math.min(left, 10_000));
      cluster.call(cluster.front(0).leases()::renew, renewal.build());
    }
  }

  static Uploader by(Lease lease) {
    return Uploader.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch()).build();
  }

  UploadReply ask(Uploader uploader, NewObject.Builder object) {
    return call(
        ObjectsService::upload,
        UploadRequest.newBuilder().setUploader(uploader).addObjects(object).build());
  }

  ObjectRef upload(Uploader uploader, NewObject.Builder object, byte[] data) {
    var destination = ask(uploader, object.setBytes(data.length)).getDestinations(0);
    put(destination.getUrls(0), data);
    return ObjectRef.newBuilder()
        .setName(destination.getName())
        .setBytes(data.length)
        .setSha256(Hashing.sha256().hashBytes(data).toString())
        .build();
  }

  void put(String address, byte[] data) {
    try {
      current.put(address, data);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One file, which is called "out". */
  FileSet files(Uploader uploader, String text) {
    ObjectRef object =
        upload(uploader, NewObject.newBuilder().setLabel("files"), text.getBytes(UTF_8));
    return FileSet.newBuilder()
        .setCount(1)
        .setBytes(object.getBytes())
        .setSha256(object.getSha256())
        .addFiles(
            StoredFile.newBuilder()
                .setPath("out")
                .setObject(object.getName())
                .setBytes(object.getBytes())
                .setSha256(object.getSha256()))
        .build();
  }

  Input input(String text) {
    return Input.newBuilder()
        .setName("in")
        .setFiles(files(Uploader.getDefaultInstance(), text))
        .build();
  }

  static Input from(String source) {
    return Input.newBuilder().setName("in").setJob(source).build();
  }

  static String object(FileSet files) {
    return files.getFiles(0).getObject();
  }

  /** Ends a job with an output, and gives that object. */
  String finish(Lease lease, int exitCode) {
    FileSet files = files(by(lease), lease.getJobId());
    complete(lease, exitCode, Stored.newBuilder().setFiles(files));
    return object(files);
  }

  void complete(Lease lease, int exitCode, Stored.Builder stored) {
    CompleteRequest.Builder result = CompleteRequest.newBuilder().setId(lease.getJobId());
    result.setEpoch(lease.getEpoch()).setExitCode(exitCode).setStored(stored);
    cluster.call(cluster.front(0).leases()::complete, result.build());
  }

  void release(Lease lease) {
    cluster.call(
        cluster.front(0).leases()::release,
        ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch()).build());
  }

  ObjectRef uploadCheckpoint(Lease lease, long sequence) {
    return upload(by(lease), NewObject.newBuilder().setCheckpoint(sequence), new byte[9]);
  }

  ObjectRef save(Lease lease, long sequence) {
    ObjectRef object = uploadCheckpoint(lease, sequence);
    save(lease, sequence, object);
    return object;
  }

  void save(Lease lease, long sequence, ObjectRef object) {
    CheckpointRequest.Builder save = CheckpointRequest.newBuilder().setId(lease.getJobId());
    save.setEpoch(lease.getEpoch()).setSequence(sequence).setObject(object);
    cluster.call(cluster.front(0).leases()::saveCheckpoint, save.build());
  }

  /** The objects of a lease's input, by their folders. */
  Map<String, String> resolve(Lease lease, String source) {
    ResolveInputRequest.Builder request = ResolveInputRequest.newBuilder().setSource(source);
    request.setJobId(lease.getJobId()).setEpoch(lease.getEpoch());
    Map<String, String> found = new TreeMap<>();
    do {
      ResolveInputReply page = call(ObjectsService::resolveInput, request.build());
      page.getSourcesList()
          .forEach(it -> assertThat(found.put(it.getFolder(), object(it.getFiles()))).isNull());
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
    return found;
  }
}
