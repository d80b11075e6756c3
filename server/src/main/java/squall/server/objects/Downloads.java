package squall.server.objects;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;
import static squall.server.call.Refusal.Kind.CONFLICT;
import static squall.server.call.Refusal.Kind.FORBIDDEN;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import com.google.common.collect.Iterables;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import squall.api.DownloadReply;
import squall.api.DownloadRequest;
import squall.api.Limits;
import squall.api.ReadObjectReply;
import squall.api.ReadObjectRequest;
import squall.api.Role;
import squall.api.Token;
import squall.core.model.BatchIds;
import squall.core.model.JobId;
import squall.core.model.ObjectName;
import squall.core.proto.EarlierRead;
import squall.core.proto.ObjectsQuery;
import squall.core.proto.ObjectsReply;
import squall.core.proto.Order;
import squall.platform.Bucket;
import squall.server.FrontParts;
import squall.server.call.Calls;
import squall.server.call.Refusal;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.References;
import squall.server.jobs.read.Privacy;
import squall.server.proto.Place;
import squall.server.route.LeaseChecks;
import squall.server.store.PartitionRecords;
import squall.server.store.Presence;
import squall.server.store.StoreHealth;

/**
 * Gives addresses to download from. A token reads what {@link Privacy} lets it, and a lease only
 * what its job needs. Each call checks its request on any thread, and returns what the loop is to
 * do.
 */
record Downloads(FrontParts parts, Privacy privacy, RelayRoom room) {
  Downloads(FrontParts parts, Privacy privacy) {
    this(parts, privacy, new RelayRoom(parts.loop()));
  }

  Supplier<CompletableFuture<DownloadReply>> download(DownloadRequest request, Token token) {
    Checks.atMost("Objects in a call", request.getNamesCount(), Limits.OBJECTS_IN_CALL);
    Checks.name("`save_as`", request.getSaveAs());
    List<ObjectName> names = request.getNamesList().stream().map(References::parse).toList();
    if (token.getRole() == Role.ROLE_WORKER && request.getJobId().isEmpty()) {
      throw FORBIDDEN.because("A worker's token downloads only under a lease.");
    }
    if (request.getOnlyProbe()) {
      return () -> onlyProbe(request.getNamesList());
    }
    return () ->
        (request.getJobId().isEmpty() ? completedFuture(true) : check(request, names))
            .thenCompose(
                _ ->
                    token.getRole() == Role.ROLE_WORKER
                        ? completedFuture(true)
                        : privacy.checkObjects(token, names).thenApply(_ -> true))
            .thenCompose(
                _ -> parts.store().places(names.stream().map(ObjectName::cluster).toList()))
            .thenCompose(
                _ ->
                    Calls.all(
                        request.getNamesList().stream()
                            .map(it -> parts.store().locate(it, request.getAfterDamage()))
                            .toList()))
            .thenCompose(
                places ->
                    tryAll(request.getCheck() ? places : List.of())
                        .thenCompose(_ -> noteEarlierRead(request, names, places))
                        .thenCompose(_ -> addresses(request, places)));
  }

  private CompletableFuture<DownloadReply> onlyProbe(List<String> names) {
    return names.isEmpty()
        ? completedFuture(DownloadReply.getDefaultInstance())
        : parts
            .store()
            .locate(names.getFirst())
            .thenCompose(at -> Presence.probeAddress(parts.store().link(at), at))
            .thenApply(url -> DownloadReply.newBuilder().setProbeUrl(url).build());
  }

  /** A worker asks for a check when it cannot read. Its like are then kept from such workers. */
  private CompletableFuture<?> noteEarlierRead(
      DownloadRequest request, List<ObjectName> names, List<Place> places) {
    int first = Iterables.indexOf(places, this::isInEarlierStore);
    if (!request.getCheck() || request.getJobId().isEmpty() || first < 0) {
      return completedFuture(true);
    }
    int partitions = parts.partitions().count();
    JobId job = job(request.getJobId(), partitions);
    EarlierRead.Builder read =
        EarlierRead.newBuilder()
            .setBatch(job.batch())
            .setStore(places.get(first).getFolder())
            .setCheckpoint(names.get(first) instanceof ObjectName.Saved);
    return parts
        .partitions()
        .order(job.partition(partitions), Order.newBuilder().setEarlierRead(read).build());
  }

  private CompletableFuture<?> tryAll(List<Place> places) {
    return Calls.all(
        places.stream()
            .distinct()
            .map(it -> StoreHealth.probe(parts.store().link(it), it, false))
            .toList());
  }

  Supplier<CompletableFuture<ReadObjectReply>> read(ReadObjectRequest request, Token token) {
    ObjectName name = References.parse(request.getName());
    Checks.inRange("offset", request.getOffset(), Limits.STORED_BYTES);
    Checks.inRange("bytes", request.getBytes(), Limits.OBJECT_READ_BYTES);
    if (request.getBytes() == 0) {
      throw INVALID.because("Say how many `bytes` to read.");
    }
    return () ->
        privacy
            .checkObjects(token, List.of(name))
            .thenCompose(
                _ ->
                    room.read(
                        request.getBytes(),
                        () ->
                            parts
                                .store()
                                .read(
                                    request.getName(),
                                    it ->
                                        it.read(
                                            request.getName(),
                                            request.getOffset(),
                                            request.getBytes()))))
            .thenApply(
                data ->
                    ReadObjectReply.newBuilder()
                        .setData(UnsafeByteOperations.unsafeWrap(data))
                        .build());
  }

  /** What a lease may read. Refuses one that has ended. */
  static CompletableFuture<ObjectsReply> readable(PartitionRecords records, String id, int epoch) {
    JobId job = job(id, records.count());
    return records
        .ask(
            job.partition(records.count()),
            ObjectsQuery.newBuilder().setReadable(LeaseChecks.key(job, epoch)))
        .thenApply(
            reply -> {
              if (!reply.getYes(0)) {
                throw stale(id, epoch);
              }
              return reply;
            });
  }

  private CompletableFuture<?> check(DownloadRequest request, List<ObjectName> names) {
    PartitionRecords records = new PartitionRecords(parts.partitions());
    return readable(records, request.getJobId(), request.getEpoch())
        .thenCompose(
            allowed -> {
              Map<String, ObjectName> doubtful = new TreeMap<>();
              names.stream()
                  .filter(name -> !name.toString().equals(allowed.getCheckpoint()))
                  .filter(name -> !allowed.getSourcesList().contains(name.folder()))
                  .forEach(name -> doubtful.put(name.folder(), name));
              return Calls.all(
                  doubtful.values().stream()
                      .map(name -> checkIsOfRerun(records, name, allowed.getSourcesList()))
                      .toList());
            });
  }

  private static CompletableFuture<Boolean> checkIsOfRerun(
      PartitionRecords records, ObjectName name, List<String> sources) {
    Refusal refusal =
        FORBIDDEN.because(quote(name.toString()) + " is no input of this job, nor its checkpoint.");
    if (!(name instanceof ObjectName.Output output)
        || !BatchIds.couldExist(output.job().batch(), records.count())) {
      throw refusal;
    }
    return records
        .ask(
            output.job().partition(records.count()),
            ObjectsQuery.newBuilder().setOriginals(output.job().batch()))
        .thenApply(
            originals -> {
              if (Collections.disjoint(originals.getSourcesList(), sources)) {
                throw refusal;
              }
              return true;
            });
  }

  /** Each name has its place. */
  private CompletableFuture<DownloadReply> addresses(DownloadRequest request, List<Place> places) {
    Optional<Place> earlier = places.stream().filter(this::isInEarlierStore).findFirst();
    DownloadReply.Builder reply =
        DownloadReply.newBuilder()
            .addAllUrls(Collections.nCopies(places.size(), ""))
            .addAllFolders(Collections.nCopies(places.size(), ""))
            .setChecked(request.getCheck())
            .setInEarlierStore(earlier.isPresent())
            .setEarlierStore(earlier.map(Place::getFolder).orElse(""))
            .setTtlMs((int) Bucket.ADDRESS_LIFE.toMillis());
    Map<Place, List<Integer>> byPlace =
        IntStream.range(0, places.size())
            .boxed()
            .collect(groupingBy(places::get, LinkedHashMap::new, Collectors.toList()));
    return Calls.all(
            byPlace.entrySet().stream()
                .map(each -> fill(reply, request, each.getKey(), each.getValue()))
                .toList())
        .thenCompose(
            _ ->
                request.getCheck() && !places.isEmpty()
                    ? Presence.probeAddress(
                        parts.store().link(places.getFirst()), places.getFirst())
                    : completedFuture(""))
        .thenApply(url -> reply.setProbeUrl(url).build());
  }

  private boolean isInEarlierStore(Place place) {
    return parts
        .store()
        .last()
        .filter(it -> !it.getLocation().equals(place.getLocation()))
        .isPresent();
  }

  private CompletableFuture<DownloadReply.Builder> fill(
      DownloadReply.Builder reply, DownloadRequest request, Place place, List<Integer> positions) {
    return parts
        .store()
        .link(place)
        .sign(
            positions.size(),
            bucket ->
                DownloadReply.newBuilder()
                    .setFolder(Presence.localMarker(bucket, place))
                    .addAllUrls(
                        positions.stream()
                            .map(
                                i ->
                                    bucket.downloadAddress(
                                        request.getNames(i), request.getSaveAs()))
                            .toList())
                    .build())
        .thenApply(
            part -> {
              for (int i = 0; i < positions.size(); i++) {
                reply.setUrls(positions.get(i), part.getUrls(i));
                reply.setFolders(positions.get(i), part.getFolder());
              }
              return part.getFolder().isEmpty() ? reply : reply.setFolder(part.getFolder());
            });
  }

  static JobId job(String id, int partitions) {
    JobId job = JobId.parse(id, partitions);
    if (job == null) {
      throw Refusal.noSuchJob(id);
    }
    return job;
  }

  static Refusal stale(String id, int epoch) {
    return CONFLICT.because(
        "Epoch %s of job %s is no current lease. Stop running it."
            .formatted(Integer.toUnsignedString(epoch), id));
  }
}
