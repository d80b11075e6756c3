package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.FORBIDDEN;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.NOT_FOUND;
import static squall.server.call.Refusal.Kind.UNAVAILABLE;
import static squall.server.jobs.input.Checks.quote;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import squall.api.Destination;
import squall.api.Done;
import squall.api.FinishUploadRequest;
import squall.api.Limits;
import squall.api.NewObject;
import squall.api.Role;
import squall.api.Token;
import squall.api.UploadReply;
import squall.api.UploadRequest;
import squall.api.Uploader;
import squall.core.model.JobId;
import squall.core.model.ObjectName;
import squall.core.proto.ObjectsOrder;
import squall.core.proto.Ruling;
import squall.platform.Bucket;
import squall.server.FrontParts;
import squall.server.call.Refusal;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.References;
import squall.server.proto.Place;
import squall.server.route.LeaseChecks;
import squall.server.store.BucketLink;
import squall.server.store.ObjectStore;
import squall.server.store.PartitionRecords;
import squall.server.store.Presence;
import squall.server.store.StoreHealth;

/**
 * Gives addresses to upload to: to a lease for its own names, and to a user for those of an upload
 * of inputs. Each call checks its request on any thread, and returns what the front's loop is to
 * do.
 */
final class Uploads {
  /** Enough parts to go in parallel, each long enough to hide its round trip. */
  private static final long PART_BYTES = 16 << 20;

  /** Their addresses fit in one page. */
  private static final int PARTS_IN_CALL = 2_048;

  private static final int MULTIPART_ID_CHARACTERS = 1_024;
  private static final int MD5_BYTES = 16;

  /** Each is a request to the store. */
  private static final int BEGUN_IN_CALL = 16;

  private final FrontParts parts;
  private final ObjectStore store;
  private final PartitionRecords records;
  private final LeaseChecks leases;
  private final OpenUploads open;

  Uploads(FrontParts parts) {
    this.parts = parts;
    store = parts.store();
    records = new PartitionRecords(parts.partitions());
    leases = new LeaseChecks(parts.partitions());
    open = new OpenUploads(parts);
  }

  Supplier<CompletableFuture<UploadReply>> upload(UploadRequest request, Token token) {
    Uploader uploader = request.getUploader();
    check(uploader, token);
    Checks.atMost("Objects in a call", request.getObjectsCount(), Limits.OBJECTS_IN_CALL);
    request.getObjectsList().forEach(object -> check(object, uploader));
    if (request.getOnlyProbe()) {
      return () ->
          store.current().thenCompose(place -> withProbes(UploadReply.newBuilder(), place));
    }
    return () ->
        store
            .current()
            .thenCompose(
                place -> {
                  String problem = store.health().knownProblem();
                  // To keep an upload needs no store.
                  if (!problem.isEmpty() && request.getObjectsCount() > 0) {
                    throw Refusal.busy(problem, 2_000, parts.loop().random());
                  }
                  return admit(uploader, token)
                      .thenCompose(admitted -> addresses(place, admitted, request))
                      .thenCompose(
                          reply ->
                              request.getCheck() ? checked(reply, place) : completedFuture(reply));
                });
  }

  private CompletableFuture<UploadReply> checked(UploadReply reply, Place place) {
    return StoreHealth.probe(store.link(place), place, true)
        .thenCompose(_ -> withProbes(reply.toBuilder().setChecked(true), place));
  }

  private CompletableFuture<UploadReply> withProbes(UploadReply.Builder reply, Place place) {
    BucketLink link = store.link(place);
    return Presence.probeAddress(link, place)
        .thenCombine(
            Presence.writeProbeAddress(link, place),
            (toRead, toWrite) ->
                reply
                    .setProbeUrl(toRead)
                    .setWriteProbeUrl(toWrite)
                    .setProbeData(Presence.markerBytes())
                    .build());
  }

  Supplier<CompletableFuture<Done>> finish(FinishUploadRequest request, Token token) {
    Uploader uploader = request.getUploader();
    check(uploader, token);
    Checks.atMost("Parts", request.getEtagsCount(), PARTS_IN_CALL);
    ObjectName name = References.parse(request.getName());
    if (request.getMultipartId().isEmpty()) {
      throw INVALID.because("Only an upload with a `multipart_id` needs to be finished.");
    }
    boolean own =
        switch (name) {
          case ObjectName.Leased it ->
              it.job().toString().equals(uploader.getJobId()) && it.epoch() == uploader.getEpoch();
          case ObjectName.Uploaded it -> it.upload().equals(uploader.getUpload());
        };
    if (!own) {
      throw FORBIDDEN.because(quote(request.getName()) + " is not this uploader's.");
    }
    return () ->
        admit(uploader, token)
            .thenCompose(_ -> store.place(request.getName()))
            .thenCompose(place -> finish(request, place));
  }

  private CompletableFuture<Done> finish(FinishUploadRequest request, Place place) {
    if (!store.isCurrent(place)) {
      throw NOT_FOUND.because("The store has changed. Begin that object again.");
    }
    return store
        .link(place)
        .send(
            Presence.orMissing(
                place,
                bucket -> {
                  bucket.finish(
                      request.getName(), request.getMultipartId(), request.getEtagsList());
                  return Done.getDefaultInstance();
                }));
  }

  private void check(Uploader uploader, Token token) {
    boolean leased = !uploader.getJobId().isEmpty();
    if (token.getRole() == (leased ? Role.ROLE_USER : Role.ROLE_WORKER)) {
      throw FORBIDDEN.because("A worker's token uploads under a lease, and a user's for inputs.");
    }
    if (leased && !uploader.getUpload().isEmpty()) {
      throw INVALID.because("An uploader has either a lease or an `upload`.");
    }
    if (!uploader.getUpload().isEmpty()
        && !ObjectName.UPLOAD.matcher(uploader.getUpload()).matches()) {
      throw INVALID.because(
          quote(uploader.getUpload()) + " is no upload that this call has given.");
    }
  }

  private static void check(NewObject object, Uploader uploader) {
    Checks.atMost(
        "Characters in a `multipart_id`",
        object.getMultipartId().length(),
        MULTIPART_ID_CHARACTERS);
    Checks.atMost("Checksums of an object", object.getMd5Count(), PARTS_IN_CALL);
    if (object.getMd5Map().values().stream().anyMatch(md5 -> md5.size() != MD5_BYTES)) {
      throw INVALID.because("An `md5` has 16 bytes. In JSON they are in base64, not in hex.");
    }
    if (object.getCheckpoint() == 0) {
      Checks.atMost("Bytes in an object", object.getBytes(), Limits.STORED_BYTES);
      if (!ObjectName.LABEL.matcher(object.getLabel()).matches()) {
        throw INVALID.because(
            "A label is up to 32 of a-z, 0-9 and -, unlike " + quote(object.getLabel()) + ".");
      }
    } else if (object.getCheckpoint() < 0 || uploader.getJobId().isEmpty()) {
      throw INVALID.because("A checkpoint needs a lease, and a sequence below 2^63.");
    } else {
      Checks.atMost("Bytes in a checkpoint", object.getBytes(), Limits.STORED_CHECKPOINT_BYTES);
    }
  }

  /** Gives the uploader, with its new upload if it has begun one. */
  private CompletableFuture<Uploader> admit(Uploader uploader, Token token) {
    if (!uploader.getJobId().isEmpty()) {
      return leases
          .judgeHolder(job(uploader), uploader.getEpoch(), uploader.getSecret())
          .thenApply(
              ruling -> {
                if (ruling == Ruling.RULING_NOT_HOLDER) {
                  throw FORBIDDEN.because(
                      "Another worker holds job "
                          + uploader.getJobId()
                          + ", and only it can store its files.");
                }
                if (ruling != Ruling.RULING_ACCEPTED) {
                  throw Downloads.stale(uploader.getJobId(), uploader.getEpoch());
                }
                return uploader;
              });
    }
    if (!uploader.getUpload().isEmpty()) {
      return open.keep(uploader.getUpload(), token.getName()).thenApply(_ -> uploader);
    }
    byte[] drawn = new byte[16];
    parts.loop().random().nextBytes(drawn);
    String upload = HexFormat.of().formatHex(drawn);
    return records
        .order(
            records.homeOf(upload),
            ObjectsOrder.newBuilder().setBeginUpload(upload),
            token.getName())
        .thenApply(_ -> uploader.toBuilder().setUpload(upload).build());
  }

  private CompletableFuture<UploadReply> addresses(
      Place place, Uploader uploader, UploadRequest asked) {
    List<NewObject> objects = asked.getObjectsList();
    BucketLink link = store.link(place);
    if (objects.isEmpty()) {
      return completedFuture(UploadReply.newBuilder().setUpload(uploader.getUpload()).build());
    }
    int generation =
        uploader.getJobId().isEmpty() ? store.setting().getGeneration() : place.getTurn();
    BucketLink.Request<UploadReply> request =
        bucket -> reply(bucket, place, uploader, asked).setGeneration(generation).build();
    boolean inParts = objects.stream().anyMatch(object -> object.getBytes() > PART_BYTES);
    return (asked.getWithMd5() ? completedFuture(true) : admitUnsigned(place, uploader))
        .thenCompose(_ -> store.announceUploads())
        .thenCompose(_ -> inParts ? link.sendToSign(request) : link.sign(objects.size(), request));
  }

  /** A job's upload waits rather than fails, since another worker could store its files. */
  private CompletableFuture<Boolean> admitUnsigned(Place place, Uploader uploader) {
    return store
        .health()
        .takesUnsignedMd5(place)
        .thenApply(
            takes -> {
              if (!takes) {
                throw (uploader.getJobId().isEmpty() ? INVALID : UNAVAILABLE)
                    .because(
                        "The store takes an upload only if its address signs its checksum. Upgrade"
                            + " this client or worker. Your own program must set `with_md5`.");
              }
              return true;
            });
  }

  private UploadReply.Builder reply(
      Bucket bucket, Place place, Uploader uploader, UploadRequest asked) throws IOException {
    UploadReply.Builder reply =
        UploadReply.newBuilder()
            .setUpload(uploader.getUpload())
            .setTtlMs((int) Bucket.ADDRESS_LIFE.toMillis())
            .setFolder(Presence.localMarker(bucket, place));
    int addresses = 0;
    int begun = 0;
    boolean needsMd5 = asked.getWithMd5() && bucket.signsMd5();
    for (NewObject object : asked.getObjectsList()) {
      long partBytes = Math.max(PART_BYTES, Math.ceilDiv(object.getBytes(), PARTS_IN_CALL));
      int count = (int) Math.max(1, Math.ceilDiv(object.getBytes(), partBytes));
      addresses += count;
      begun += count > 1 ? 1 : 0;
      if (addresses > PARTS_IN_CALL || begun > BEGUN_IN_CALL) {
        break;
      }
      String name = name(place, uploader, object).toString();
      String id = object.getMultipartId();
      if (id.isEmpty() && (count > 1 || bucket.finishesEveryUpload())) {
        id = bucket.begin(name, object.getBytes());
      }
      Destination.Builder destination =
          reply.addDestinationsBuilder().setName(name).setPartBytes(partBytes).setMultipartId(id);
      for (int part = 0; part < count; part++) {
        long bytes = Math.min(partBytes, object.getBytes() - part * partBytes);
        byte[] md5 = object.getMd5OrDefault(part, ByteString.EMPTY).toByteArray();
        boolean lacksMd5 = needsMd5 && md5.length == 0;
        destination.addUrls(lacksMd5 ? "" : bucket.uploadAddress(name, id, part + 1, bytes, md5));
      }
    }
    return reply;
  }

  private ObjectName name(Place place, Uploader uploader, NewObject object) {
    if (uploader.getJobId().isEmpty()) {
      return new ObjectName.Uploaded(place.getFolder(), uploader.getUpload(), object.getLabel());
    }
    return object.getCheckpoint() == 0
        ? new ObjectName.Output(
            place.getFolder(), job(uploader), uploader.getEpoch(), object.getLabel())
        : new ObjectName.Saved(
            place.getFolder(), job(uploader), uploader.getEpoch(), object.getCheckpoint());
  }

  private JobId job(Uploader uploader) {
    return Downloads.job(uploader.getJobId(), records.count());
  }
}
