package squall.client.files;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import squall.api.Destination;
import squall.api.FileSet;
import squall.api.FileTimes;
import squall.api.FolderTimes;
import squall.api.Limits;
import squall.api.NewObject;
import squall.api.ObjectRef;
import squall.api.ObjectsGrpc;
import squall.api.StoredFile;
import squall.api.UploadReply;
import squall.api.UploadRequest;
import squall.api.Uploader;

/**
 * Puts files in the store, for one lease or for one submission's inputs. What a method returns is
 * wholly stored, unless a later one throws {@link StoreReplacedException}. For one thread at a
 * time.
 */
public final class Uploads {
  /** A larger file has an object of its own, which a browser can download. */
  private static final long LARGEST_PACKED = 1 << 20;

  /**
   * An address in S3 signs its part's checksum. A round this small gets its checksums first, which
   * saves a call. In a larger one each part asks for its own address, once it has been read.
   */
  private static final long HASHED_FIRST_BYTES = 4 << 20;

  private static final long PACK_BYTES = 8 << 20;
  private static final int PACK_FILES = 1_000;
  private static final int OBJECTS_IN_ROUND = 100;
  private static final String GENERATION = "generation";

  private final Calls calls;
  private final Uploader uploader;
  private final UploadRecord record;
  private int labels;
  private @Nullable String generation;

  public Uploads(Calls calls, Uploader uploader) {
    this(calls, uploader, new UploadRecord());
  }

  /** It must be given the same files, in the same order, as any that has had this record. */
  Uploads(Calls calls, Uploader uploader, UploadRecord record) {
    this.record = record;
    this.calls = calls;
    this.uploader = uploader;
    generation = record.get(GENERATION);
  }

  /** Stores files, the small ones packed together, and a list of them if that is long. */
  public FileSet files(List<LocalFile> files, Transfer transfer) throws IOException {
    return files(files, Map.of(), transfer);
  }

  /** The same, with their {@link FolderTimes}. */
  public FileSet files(List<LocalFile> files, Map<String, Long> folders, Transfer transfer)
      throws IOException {
    boolean isFirst = labels == 0;
    while (true) {
      try {
        return filesInOneStore(files, folders, transfer);
      } catch (StoreReplacedException e) {
        if (!isFirst) {
          throw e;
        }
      }
    }
  }

  private FileSet filesInOneStore(
      List<LocalFile> files, Map<String, Long> folders, Transfer transfer) throws IOException {
    List<StoredFile> stored = new ArrayList<>();
    List<Pack> packs = new ArrayList<>();
    for (List<LocalFile> members : packed(files)) {
      packs.add(new Pack(members, nextLabel(), transfer));
    }
    store(packs, transfer);
    packs.forEach(pack -> stored.addAll(pack.stored()));
    files.stream().filter(it -> it.bytes() == 0).forEach(it -> stored.add(empty(it)));
    stored.sort(Comparator.comparing(StoredFile::getPath));

    FileSet listed = FileSet.newBuilder().addAllFiles(FolderTimes.attach(stored, folders)).build();
    FileSet.Builder set =
        listed.getSerializedSize() <= Limits.LISTED_FILES_BYTES
            ? listed.toBuilder()
            : FileSet.newBuilder().setList(store(listed.toByteArray(), transfer));
    return set.setCount(stored.size())
        .setBytes(stored.stream().mapToLong(StoredFile::getBytes).sum())
        .setSha256(FileSets.digest(stored))
        .setSha256WithModes(FileSets.digestWithModes(stored))
        .build();
  }

  /** Stores a file, which is not empty, as an object of its own. */
  public ObjectRef object(LocalFile file, Transfer transfer) throws IOException {
    return alone(file, nextLabel(), transfer);
  }

  /** The same for the checkpoint with this sequence. */
  public ObjectRef checkpoint(long sequence, LocalFile file, Transfer transfer) throws IOException {
    ObjectRef.Builder object =
        alone(file, NewObject.newBuilder().setCheckpoint(sequence), transfer).toBuilder();
    generation().ifPresent(object::setGeneration);
    return object.build();
  }

  /** What a report is to say of all that has been stored. Empty if that is nothing. */
  public OptionalInt generation() {
    return generation == null ? OptionalInt.empty() : OptionalInt.of(Integer.parseInt(generation));
  }

  private ObjectRef alone(LocalFile file, NewObject.Builder request, Transfer transfer)
      throws IOException {
    Pack pack = new Pack(List.of(file), request, transfer);
    store(List.of(pack), transfer);
    StoredFile stored = pack.stored().get(0);
    return ref(stored.getObject(), stored.getBytes(), stored.getSha256());
  }

  /** Stores bytes as an object of their own. */
  public ObjectRef store(byte[] data, Transfer transfer) throws IOException {
    OutgoingObject object = new OutgoingObject(nextLabel(), Content.of(data), record, transfer);
    while (!object.isStored()) {
      transfer.persist(() -> send(List.of(object), List.of(), transfer));
    }
    return ref(object.name(), data.length, Sha256.of(data));
  }

  private void store(List<Pack> packs, Transfer transfer) throws IOException {
    for (List<Pack> some : Lists.partition(packs, OBJECTS_IN_ROUND)) {
      while (some.stream().anyMatch(pack -> !pack.object.isStored())) {
        transfer.persist(() -> round(some, transfer));
      }
    }
    requireUnchanged(packs);
  }

  private void round(List<Pack> packs, Transfer transfer) throws IOException {
    List<Pack> unstored = packs.stream().filter(it -> !it.object.isStored()).toList();
    try {
      send(
          Lists.transform(unstored, it -> it.object),
          packs.stream().filter(pack -> !pack.isHashed()).toList(),
          transfer);
    } catch (StoreUnavailableException e) {
      // The store refuses a file that changes between its checksum and its upload.
      requireUnchanged(unstored);
      throw e;
    }
  }

  private static void requireUnchanged(List<Pack> packs) throws IOException {
    for (Pack pack : packs) {
      for (LocalFile file : pack.files) {
        file.requireUnchanged();
      }
    }
  }

  /** Sends as many of the objects as one call has addresses for, and meanwhile hashes those. */
  private void send(List<OutgoingObject> objects, List<Pack> unhashed, Transfer transfer)
      throws IOException {
    if (objects.stream().mapToLong(OutgoingObject::bytes).sum() <= HASHED_FIRST_BYTES) {
      Streams.run(objects.stream().<Streams.Step>map(it -> it::hashWhole).toList(), transfer);
    }
    UploadReply reply = ask(objects.stream().map(OutgoingObject::request).toList());
    requireSameStore(Integer.toString(reply.getGeneration()), transfer);
    List<OutgoingObject> sent = objects.subList(0, reply.getDestinationsCount());
    List<Streams.Step> steps = new ArrayList<>();
    for (int i = 0; i < sent.size(); i++) {
      OutgoingObject object = sent.get(i);
      unhashed.stream().filter(it -> it.object.equals(object)).forEach(it -> steps.add(it::hash));
      steps.addAll(object.parts(reply.getDestinations(i), new Addresses(reply, transfer)));
    }
    Streams.run(steps, transfer);
    Streams.run(
        sent.stream()
            .filter(object -> !object.isStored())
            .<Streams.Step>map(object -> stream -> object.finish(calls, uploader))
            .toList(),
        transfer);
  }

  private UploadReply ask(List<NewObject> objects) {
    UploadRequest.Builder request = UploadRequest.newBuilder().setUploader(uploader);
    return calls.call(
        ObjectsGrpc.getUploadMethod(), request.setWithMd5(true).addAllObjects(objects).build());
  }

  private void requireSameStore(String now, Transfer transfer) throws StoreReplacedException {
    boolean isSame = generation == null || generation.equals(now);
    generation = now;
    if (!isSame) {
      record.clear();
      transfer.restart();
      throw new StoreReplacedException();
    }
    record.put(GENERATION, now);
  }

  private Route.Reached checkStore() {
    UploadRequest request = UploadRequest.newBuilder().setUploader(uploader).build();
    UploadReply reply =
        calls.call(ObjectsGrpc.getUploadMethod(), request.toBuilder().setCheck(true).build());
    UploadRequest again = request.toBuilder().setOnlyProbe(true).build();
    return new Route.Reached(
        reply.getChecked(),
        "",
        RenewedProbe.of(
            probe(reply), () -> probe(calls.call(ObjectsGrpc.getUploadMethod(), again))));
  }

  private static @Nullable BooleanSupplier probe(UploadReply reply) {
    return HttpAddress.writeProbe(reply.getWriteProbeUrl(), reply.getProbeData().toByteArray());
  }

  private NewObject.Builder nextLabel() {
    return NewObject.newBuilder().setLabel("f" + ++labels);
  }

  /** In the order of their paths, so that a folder's files can be read in one stretch. */
  private static List<List<LocalFile>> packed(List<LocalFile> files) {
    List<List<LocalFile>> packs = new ArrayList<>();
    List<LocalFile> open = new ArrayList<>();
    long openBytes = 0;
    for (LocalFile file : files.stream().sorted(Comparator.comparing(LocalFile::path)).toList()) {
      if (file.bytes() > LARGEST_PACKED) {
        packs.add(List.of(file));
      } else if (file.bytes() > 0) {
        if (open.isEmpty() || openBytes + file.bytes() > PACK_BYTES || open.size() == PACK_FILES) {
          open = new ArrayList<>();
          openBytes = 0;
          packs.add(open);
        }
        open.add(file);
        openBytes += file.bytes();
      }
    }
    return packs;
  }

  private static StoredFile empty(LocalFile file) {
    return describe(file, Sha256.of(new byte[0])).build();
  }

  private static StoredFile.Builder describe(LocalFile file, String sha256) {
    return StoredFile.newBuilder()
        .setPath(file.path())
        .setBytes(file.bytes())
        .setSha256(sha256)
        .setExecutable(file.executable())
        .setWrittenNs(file.path().endsWith("/") ? 0 : FileTimes.toNs(file.written()));
  }

  private static ObjectRef ref(String name, long bytes, String sha256) {
    return ObjectRef.newBuilder().setName(name).setBytes(bytes).setSha256(sha256).build();
  }

  /** Those of one round, which all lead to the store that its first reply named. */
  private final class Addresses implements OutgoingObject.Addresses {
    private final UploadReply first;
    private final Transfer transfer;

    Addresses(UploadReply first, Transfer transfer) {
      this.first = first;
      this.transfer = transfer;
    }

    @Override
    public Address of(String url) {
      return new Route(Address.of(url, first.getFolder()), true, Uploads.this::checkStore)
          .watchedBy(transfer);
    }

    @Override
    public Destination ask(NewObject object) throws StoreUnavailableException {
      UploadReply reply = Uploads.this.ask(List.of(object));
      if (reply.getGeneration() != first.getGeneration()) {
        throw new StoreUnavailableException("the store has been replaced");
      }
      return reply.getDestinations(0);
    }
  }

  /** The files that share an object. */
  private final class Pack {
    final List<LocalFile> files;
    final OutgoingObject object;
    private final Map<String, String> digests = new ConcurrentHashMap<>();

    Pack(List<LocalFile> files, NewObject.Builder request, Transfer transfer) {
      this.files = files;
      object = new OutgoingObject(request, Content.of(files), record, transfer);
    }

    boolean isHashed() {
      return digests.size() == files.size();
    }

    void hash(Streams.Stream stream) throws IOException {
      for (LocalFile file : files) {
        MessageDigest digest = Sha256.create();
        try (InputStream in = Content.of(List.of(file)).open(0, file.bytes())) {
          for (int count; (count = in.read(stream.buffer())) > 0; stream.onMoved(0)) {
            digest.update(stream.buffer(), 0, count);
          }
        }
        digests.put(file.path(), Sha256.hex(digest));
      }
    }

    List<StoredFile> stored() {
      List<StoredFile> stored = new ArrayList<>();
      long offset = 0;
      for (LocalFile file : files) {
        StoredFile.Builder described = describe(file, digests.getOrDefault(file.path(), ""));
        stored.add(described.setObject(object.name()).setOffset(offset).build());
        offset += file.bytes();
      }
      return stored;
    }
  }
}
