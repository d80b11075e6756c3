package squall.client.files;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import squall.api.DownloadReply;
import squall.api.DownloadRequest;
import squall.api.FileSet;
import squall.api.FolderTimes;
import squall.api.Limits;
import squall.api.ObjectRef;
import squall.api.ObjectsGrpc;
import squall.api.StoredFile;

/** Takes files from the store, and checks each against its digest. */
public final class Downloads {
  /** One request reads on through so much that is not wanted. */
  private static final long LARGEST_GAP = 64 << 10;

  /** Writing many small files takes longer than reading them, so more streams share it. */
  private static final int FILES_IN_REQUEST = 250;

  private static final long LARGEST_LIST = 256 << 20;
  private static final int NAMED_DAMAGES = 5;

  private final Calls calls;
  private final DownloadRequest asker;

  /** For a user. */
  public Downloads(Calls calls) {
    this(calls, "", 0);
  }

  /** For the holder of a lease. */
  public Downloads(Calls calls, String jobId, int epoch) {
    this.calls = calls;
    asker = DownloadRequest.newBuilder().setJobId(jobId).setEpoch(epoch).build();
  }

  /** A set's files, from the store if they are many. */
  public List<StoredFile> list(FileSet set, Transfer transfer) throws IOException {
    if (!set.hasList()) {
      return FileSets.sorted(set.getFilesList());
    }
    ObjectRef list = set.getList();
    if (list.getBytes() == 0 || list.getBytes() > LARGEST_LIST) {
      throw damaged(List.of("the list of files " + list.getName() + " has no sound size"));
    }
    AtomicReference<byte[]> data = new AtomicReference<>(new byte[0]);
    Sources sources = new Sources(calls, asker);
    String damage = read(list, data, sources, transfer);
    while (!damage.isEmpty()) {
      if (sources.moved(List.of(list.getName()), transfer).isEmpty()) {
        throw damaged(List.of(describe("the list of files", list.getName(), damage)));
      }
      damage = read(list, data, sources, transfer);
    }
    return FileSets.sorted(FileSet.parseFrom(data.get()).getFilesList());
  }

  /** Gives what is wrong with the object, or "". */
  private String read(
      ObjectRef list, AtomicReference<byte[]> data, Sources sources, Transfer transfer)
      throws IOException {
    try {
      transfer.persist(
          () -> {
            DownloadReply reply = sources.find(List.of(list.getName()));
            Address address = address(reply, 0, list.getName(), transfer);
            Streams.Step read =
                stream -> {
                  try (InputStream in = address.get(0, list.getBytes())) {
                    data.set(in.readAllBytes());
                  }
                };
            Streams.run(List.of(read), transfer);
          });
    } catch (Address.Absent e) {
      return String.valueOf(e.getMessage());
    }
    return Sha256.of(data.get()).equals(list.getSha256()) ? "" : "does not match its digest";
  }

  /**
   * Writes each file at its path in a folder, unless it is there already.
   *
   * @throws DamagedObjectException once all the sound ones are written
   */
  public void into(Path folder, List<StoredFile> files, Transfer transfer) throws IOException {
    TargetFolder target = new TargetFolder(folder);
    List<IncomingFile> all = new ArrayList<>();
    for (StoredFile file : files) {
      Path place = target.prepare(file.getPath());
      if (!file.getPath().endsWith("/")) {
        all.add(new IncomingFile(file, place, transfer));
      }
    }
    List<Streams.Step> local = new ArrayList<>();
    Map<String, List<IncomingFile>> byObject = new TreeMap<>();
    for (IncomingFile file : all) {
      if (file.stored.getBytes() == 0) {
        local.add(stream -> file.receive(InputStream.nullInputStream(), stream));
        continue;
      }
      byObject.computeIfAbsent(file.stored.getObject(), name -> new ArrayList<>()).add(file);
      if (file.mayBeHere()) {
        local.add(file::resume);
      }
    }
    Streams.run(local, transfer);
    for (var objects : Lists.partition(List.copyOf(byObject.values()), Limits.OBJECTS_IN_CALL)) {
      Sources sources = new Sources(calls, asker);
      while (!pending(objects).isEmpty()) {
        transfer.persist(() -> receive(pending(objects), sources, transfer));
        retryMoved(objects, sources, transfer);
      }
    }
    List<String> damages = new ArrayList<>();
    for (IncomingFile file : all) {
      if (!file.damage().isEmpty()) {
        file.removeDraft();
        damages.add(describe(file.stored.getPath(), file.stored.getObject(), file.damage()));
      }
    }
    target.date(FolderTimes.of(files));
    if (!damages.isEmpty()) {
      throw damaged(damages);
    }
  }

  private static void retryMoved(
      List<List<IncomingFile>> objects, Sources sources, Transfer transfer) throws IOException {
    List<IncomingFile> damaged =
        objects.stream().flatMap(List::stream).filter(it -> !it.damage().isEmpty()).toList();
    List<String> moved =
        sources.moved(
            damaged.stream().map(it -> it.stored.getObject()).distinct().toList(), transfer);
    for (IncomingFile file : damaged) {
      if (moved.contains(file.stored.getObject())) {
        file.forgetDamage();
      }
    }
  }

  /** For each object that is still wanted, its files in the order in which they lie. */
  private static List<List<IncomingFile>> pending(List<List<IncomingFile>> objects) {
    Comparator<IncomingFile> byOffset = Comparator.comparingLong(it -> it.stored.getOffset());
    return objects.stream()
        .map(files -> files.stream().filter(IncomingFile::isPending).sorted(byOffset).toList())
        .filter(files -> !files.isEmpty())
        .toList();
  }

  private void receive(List<List<IncomingFile>> objects, Sources sources, Transfer transfer)
      throws IOException {
    DownloadReply reply =
        sources.find(Lists.transform(objects, it -> it.get(0).stored.getObject()));
    List<Streams.Step> steps = new ArrayList<>();
    for (int i = 0; i < objects.size(); i++) {
      Address address = address(reply, i, objects.get(i).get(0).stored.getObject(), transfer);
      for (List<IncomingFile> stretch : stretches(objects.get(i))) {
        IncomingFile first = stretch.get(0);
        if (first.isLarge()) {
          first.missingParts().forEach(part -> steps.add(partStep(first, part, address)));
        } else {
          steps.add(stream -> receive(stretch, address, stream));
        }
      }
    }
    Streams.run(steps, transfer);
  }

  private static Streams.Step partStep(IncomingFile file, int part, Address address) {
    return stream -> {
      try {
        if (file.isPending()) {
          file.receivePart(part, address, stream);
          stream.onSuccess();
        }
      } catch (Address.Absent e) {
        file.markDamaged(String.valueOf(e.getMessage()));
      }
    };
  }

  private static void receive(List<IncomingFile> stretch, Address address, Streams.Stream stream)
      throws IOException {
    long position = stretch.get(0).stored.getOffset();
    try (InputStream in = address.get(position, end(stretch.get(stretch.size() - 1)) - position)) {
      for (IncomingFile file : stretch) {
        in.skipNBytes(file.stored.getOffset() - position);
        file.receive(in, stream);
        stream.onSuccess();
        position = end(file);
      }
    } catch (Address.Absent e) {
      stretch.stream()
          .filter(IncomingFile::isPending)
          .forEach(file -> file.markDamaged(String.valueOf(e.getMessage())));
    }
  }

  /** Groups an object's files into what one request can bring. A large file is alone. */
  private static List<List<IncomingFile>> stretches(List<IncomingFile> files) {
    List<List<IncomingFile>> stretches = new ArrayList<>();
    List<IncomingFile> last = new ArrayList<>();
    for (IncomingFile file : files) {
      long gap = last.isEmpty() ? -1 : file.stored.getOffset() - end(last.get(last.size() - 1));
      if (gap < 0
          || gap > LARGEST_GAP
          || last.size() == FILES_IN_REQUEST
          || end(file) - last.get(0).stored.getOffset() > IncomingFile.PART_BYTES) {
        last = new ArrayList<>();
        stretches.add(last);
      }
      last.add(file);
    }
    return stretches;
  }

  private static long end(IncomingFile file) {
    return file.stored.getOffset() + file.stored.getBytes();
  }

  private Address address(DownloadReply reply, int place, String name, Transfer transfer) {
    String folder = reply.getFoldersCount() > 0 ? reply.getFolders(place) : reply.getFolder();
    return new Route(Address.of(reply.getUrls(place), folder), false, () -> check(name))
        .watchedBy(transfer);
  }

  private Route.Reached check(String name) {
    DownloadReply reply =
        calls.call(
            ObjectsGrpc.getDownloadMethod(),
            asker.toBuilder().addNames(name).setCheck(true).build());
    DownloadRequest again = asker.toBuilder().addNames(name).setOnlyProbe(true).build();
    return new Route.Reached(
        reply.getChecked(),
        reply.getEarlierStore(),
        RenewedProbe.of(
            HttpAddress.readProbe(reply.getProbeUrl()),
            () ->
                HttpAddress.readProbe(
                    calls.call(ObjectsGrpc.getDownloadMethod(), again).getProbeUrl())));
  }

  private static String describe(String what, String object, @Nullable String how) {
    return "%s: the stored object %s %s".formatted(what, object, how);
  }

  private static DamagedObjectException damaged(List<String> damages) {
    int more = damages.size() - NAMED_DAMAGES;
    String named = String.join("; ", damages.subList(0, Math.min(damages.size(), NAMED_DAMAGES)));
    return new DamagedObjectException(more > 0 ? named + "; and " + more + " more" : named);
  }
}
