package squall.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.call.Refusal.Kind.NOT_FOUND;
import static squall.server.call.Refusal.Kind.UNAVAILABLE;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.core.model.Codecs;
import squall.platform.Loop;
import squall.replication.Answer;
import squall.replication.Cluster;
import squall.server.call.Calls;
import squall.server.call.Positions;
import squall.server.jobs.input.References;
import squall.server.jobs.input.Stamp;
import squall.server.proto.Location;
import squall.server.proto.Place;
import squall.server.proto.StoreSetting;
import squall.server.proto.StoreSettingOrBuilder;
import squall.server.store.buckets.Buckets;

/**
 * Where the cluster's objects are. It keeps every place that it has had, so a new store needs no
 * copying. The front's loop owns it.
 */
public final class ObjectStore {
  private static final String SETTING = "store";
  private static final int REFRESH_TIMEOUT_MS = 4_000;
  private static final int FOLDER_DIGITS = 12;

  private final Loop loop;
  private final Cluster cluster;
  private final StoreAccess access;
  private final Map<Location, BucketLink> links = new HashMap<>();
  private final StoreHealth health;
  private final PositionWriter positionWriter;
  private final Copies copies;
  private final PeerTrials peers;
  private final Claims claims;

  private @Nullable ByteString encoded;
  private List<String> localFolders = List.of();
  private long whereabouts;
  private StoreSetting setting = StoreSetting.getDefaultInstance();

  public ObjectStore(Loop loop, Cluster cluster, StoreAccess access) {
    this.loop = loop;
    this.cluster = cluster;
    this.access = access;
    peers = new PeerTrials(loop, cluster, this);
    health = new StoreHealth(loop, this);
    positionWriter = new PositionWriter(loop, this);
    claims = new Claims(loop, this);
    copies = new Copies(loop, this);
  }

  public StoreHealth health() {
    return health;
  }

  public PeerTrials peers() {
    return peers;
  }

  public Claims claims() {
    return claims;
  }

  /** Stores a position that covers every answer that this server has had. */
  public CompletableFuture<Boolean> writePosition() {
    return positionWriter.write();
  }

  /** Comes before addresses for uploads are given out. It never fails. */
  public CompletableFuture<Boolean> announceUploads() {
    return positionWriter.announce();
  }

  public Positions positions() {
    return access.positions();
  }

  /** As last heard. */
  @SuppressWarnings("ReferenceEquality") // To compare the bytes would cost as much as the call.
  public StoreSetting setting() {
    ByteString latest = cluster.settings().get(SETTING);
    if (latest != encoded) {
      encoded = latest;
      setting = Codecs.parse(StoreSetting.parser(), latest == null ? ByteString.EMPTY : latest);
      localFolders = setting.getPlacesList().stream().flatMap(ObjectStore::localFolders).toList();
      whereabouts = whereabouts(setting);
    }
    return setting;
  }

  /** The same at every server while the store's locations are, and 0 if there is no store. */
  public long whereabouts() {
    var _ = setting();
    return whereabouts;
  }

  private static long whereabouts(StoreSetting setting) {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    setting.getPlacesList().forEach(place -> hasher.putBytes(place.toByteArray()));
    return setting.getPlacesCount() == 0 ? 0 : hasher.hash().asLong() | 1;
  }

  /** Where machines find the places that are in shared folders. */
  public List<String> localFolders() {
    var _ = setting();
    return localFolders;
  }

  private static Stream<String> localFolders(Place place) {
    return Stream.concat(place.getEarlierList().stream(), Stream.of(place.getLocation()))
        .flatMap(location -> Buckets.localFolder(location).stream())
        .map(root -> root.resolve(place.getFolder()).toString());
  }

  /** With every change that was answered before this call. */
  public CompletableFuture<StoreSetting> latest() {
    return Calls.<Answer>ask(done -> cluster.refreshSettings(REFRESH_TIMEOUT_MS, loop, done))
        .thenApply(this::settingAfter);
  }

  /** It fails as unavailable if another change came between. */
  public CompletableFuture<StoreSetting> change(UnaryOperator<StoreSetting.Builder> edit) {
    return change(edit, Stamp.NONE);
  }

  /** The same, and a repeat changes nothing. */
  public CompletableFuture<StoreSetting> change(
      UnaryOperator<StoreSetting.Builder> edit, Stamp stamp) {
    return latest()
        .thenCompose(
            old -> {
              StoreSetting next = edit.apply(old.toBuilder()).build();
              return stamp.isDoneIn(cluster) || (next.equals(old) && stamp.equals(Stamp.NONE))
                  ? completedFuture(old)
                  : Calls.<Answer>ask(
                          done ->
                              cluster.changeSetting(
                                  SETTING,
                                  encoded,
                                  next.toByteString(),
                                  stamp.receipt(),
                                  loop,
                                  done))
                      .thenApply(this::settingAfter)
                      .thenApply(_ -> next);
            });
  }

  private StoreSetting settingAfter(Answer answer) {
    String why =
        switch (answer) {
          case Answer.Value _ -> null;
          case Answer.Refused(String reason) -> reason;
          case Answer.Unknown(String reason) -> reason;
        };
    if (why != null) {
      throw UNAVAILABLE.because("The store's setting is out of reach (" + why + "). Try again.");
    }
    return setting();
  }

  /** The newest place, which in a restored cluster is at first the original's. */
  public Optional<Place> last() {
    List<Place> places = setting().getPlacesList();
    return places.isEmpty() ? Optional.empty() : Optional.of(places.getLast());
  }

  /** Where new objects go. Refuses if there is no store. */
  public CompletableFuture<Place> current() {
    Optional<Place> known = last().filter(this::isOwn);
    return known.isPresent()
        ? completedFuture(known.get())
        : change(this::withOwnPlace).thenApply(changed -> changed.getPlacesList().getLast());
  }

  public StoreSetting.Builder withOwnPlace(StoreSetting.Builder setting) {
    if (setting.getPlacesCount() == 0) {
      throw INVALID.because(
          "This cluster has no store for inputs, outputs, whole logs or large checkpoints. An admin"
              + " names one with `squall store set`.");
    }
    Place last = setting.getPlacesList().getLast();
    return isOwn(last)
        ? setting
        : GuestPins.inherit(setting)
            .addPlaces(
                newPlace(last.getLocation()).setAnchor(last.getAnchor()).setTurn(last.getTurn()));
  }

  /** Of the place in which a cluster writes at a location. */
  public static String folderOf(String clusterId, Location location) {
    String seed = clusterId + " " + location.getUrl() + " " + location.getEndpoint();
    return Hashing.sha256().hashString(seed, UTF_8).toString().substring(0, FOLDER_DIGITS);
  }

  public Place.Builder newPlace(Location location) {
    String folder = folderOf(access.clusterId(), location);
    return Place.newBuilder()
        .setFolder(folder)
        .setAnchor(folder)
        .setClusterId(access.clusterId())
        .setLocation(location);
  }

  public String clusterId() {
    return access.clusterId();
  }

  /** Whether new objects go there, as last heard. */
  public boolean isCurrent(Place place) {
    return last().filter(it -> it.getFolder().equals(place.getFolder())).isPresent();
  }

  boolean isOwn(Place place) {
    return place.getClusterId().equals(access.clusterId());
  }

  /** Those in which this cluster may delete, oldest first. */
  public List<Place> ownPlaces() {
    return ownPlaces(setting());
  }

  public List<Place> ownPlaces(StoreSettingOrBuilder of) {
    return of.getPlacesList().stream()
        .filter(it -> isOwn(it) || it.getAdoptedBy().equals(access.clusterId()))
        .toList();
  }

  /** Those of the clusters that this one was restored from, which it has not adopted. */
  public List<Place> othersPlaces() {
    List<Place> own = ownPlaces();
    return setting().getPlacesList().stream().filter(it -> !own.contains(it)).toList();
  }

  /** An earlier store may be gone for good, so only a failure of the current one counts. */
  public <T> CompletableFuture<List<T>> inOwnPlaces(Function<Place, CompletableFuture<T>> work) {
    List<Place> places = ownPlaces();
    return Calls.all(
            places.stream()
                .map(
                    place -> {
                      CompletableFuture<Stream<T>> done = work.apply(place).thenApply(Stream::of);
                      return place.equals(places.getLast())
                          ? done
                          : done.exceptionally(_ -> Stream.empty());
                    })
                .toList())
        .thenApply(each -> each.stream().flatMap(Function.identity()).toList());
  }

  /** The places of some objects, by folder. */
  public CompletableFuture<Map<String, Place>> places(List<String> folders) {
    Map<String, Place> known = byFolder(setting());
    return known.keySet().containsAll(folders)
        ? completedFuture(known)
        : latest()
            .thenApply(ObjectStore::byFolder)
            .thenApply(
                all -> {
                  if (!all.keySet().containsAll(folders)) {
                    throw NOT_FOUND.because("An object with such a name is another cluster's.");
                  }
                  return all;
                });
  }

  public CompletableFuture<Place> place(String name) {
    String folder = References.parse(name).cluster();
    return places(List.of(folder)).thenApply(all -> requireNonNull(all.get(folder)));
  }

  /** Runs a request where an object is. It fails as not found only if the object is missing. */
  public <T> CompletableFuture<T> read(String name, BucketLink.Request<T> request) {
    return read(name, false, request);
  }

  public <T> CompletableFuture<T> read(
      String name, boolean afterDamage, BucketLink.Request<T> request) {
    return locate(name, afterDamage)
        .thenCompose(at -> link(at).send(Presence.orMissing(at, request)));
  }

  /** An object's place, with the location that it is to be read from. */
  public CompletableFuture<Place> locate(String name) {
    return locate(name, false);
  }

  /** See {@link Copies#locate}. */
  public CompletableFuture<Place> locate(String name, boolean afterDamage) {
    return place(name).thenCompose(place -> copies.locate(place, name, afterDamage));
  }

  private static Map<String, Place> byFolder(StoreSetting setting) {
    return Maps.uniqueIndex(setting.getPlacesList(), Place::getFolder);
  }

  public BucketLink link(Place place) {
    return links.computeIfAbsent(place.getLocation(), this::newLink);
  }

  public BucketLink newLink(Location location) {
    return new BucketLink(loop, access, location);
  }
}
