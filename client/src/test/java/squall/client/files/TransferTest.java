package squall.client.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.FileSet;
import squall.api.StoredFile;
import squall.api.Uploader;
import squall.client.files.FakeS3.Fault;

@SuppressWarnings("NullAway.Init")
class TransferTest {
  private static final int LARGE = (int) (2 * IncomingFile.PART_BYTES + 12_345);

  private final Random random = new Random(1);
  private final Transfer transfer = new Transfer(Transfer.FOR_EVER, _ -> {});
  private FakeS3 store;
  private Path source;
  private Path out;

  @BeforeEach
  void open(@TempDir Path dir) throws IOException {
    store = new FakeS3();
    source = Files.createDirectory(dir.resolve("source"));
    out = dir.resolve("out");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aTreeArrivesWholeThroughEveryPassingFaultAndNoPartGoesTwice() throws IOException {
    write("large", LARGE);
    write("a/medium", 2 << 20);
    write("a/empty", 0);
    write("a/b/run me\n.sh", 10).toFile().setExecutable(true);
    Files.createDirectories(source.resolve("void/inner"));
    for (int i = 0; i < 300; i++) {
      write("many/" + i, random.nextInt(2_000));
    }
    List<Fault> faults = List.of(Fault.THROTTLED, Fault.EXPIRED, Fault.PROXY_404, Fault.CUT_OFF);
    store.faults = number -> number % 2 == 0 ? faults.get(number / 2 % 4) : Fault.NONE;

    FileSet set = upload();
    long stored = store.objects.values().stream().mapToLong(it -> it.length).sum();
    assertThat(store.movedBytes).hasValue(stored);
    assertThat(store.objects).as("two of their own, a pack and a list").hasSize(4);
    download(set);

    assertThat(tree(out)).isEqualTo(tree(source));
    assertThat(transfer.doneBytes()).isEqualTo(transfer.totalBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void whatIsCalledStoredIsWholeWhateverAnswersAndWhereverTheStoreMoves(int seed)
      throws IOException {
    write("large", 2 * FakeS3.PART_BYTES + 1);
    write("medium", 2 << 20);
    write("small", 10);
    Random dice = new Random(seed);
    List<Fault> faults = List.of(Fault.PROXY_PAGE, Fault.FLIPPED, Fault.PROXY_404, Fault.NONE);
    int[] drawn = dice.ints(8, 0, faults.size()).toArray();
    int movesAt = dice.nextInt(1, drawn.length);
    store.faults =
        number -> {
          store.place = number == movesAt ? "new-" : store.place;
          return number < drawn.length ? faults.get(drawn[number]) : Fault.NONE;
        };

    FileSet set = upload();
    store.requests.set(4);
    download(set);

    assertThat(tree(out)).isEqualTo(tree(source));
    assertThat(transfer.doneBytes()).isEqualTo(transfer.totalBytes());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aDownloadFollowsAStoreThatIsMovedAndRemoved(int atRequest) throws IOException {
    write("large", LARGE);
    for (int i = 0; i < 300; i++) {
      write("many/" + i, 10);
    }
    FileSet set = upload();
    List<String> old = List.copyOf(store.objects.keySet());
    Map.copyOf(store.objects).forEach((name, data) -> store.objects.put("new-" + name, data));
    AtomicInteger requests = new AtomicInteger();
    store.faults =
        _ -> {
          if (requests.incrementAndGet() == atRequest) {
            store.copy = "new-";
            old.forEach(store.objects::remove);
          }
          return Fault.NONE;
        };

    download(set);

    assertThat(tree(out)).isEqualTo(tree(source));
  }

  @Test
  void whatWentToAStoreThatIsThenEmptiedGoesAgain() throws IOException {
    for (String name : List.of("a", "b", "c")) {
      write(name, 2 << 20);
    }
    store.faults =
        number -> {
          if (number == 3) {
            store.objects.clear();
            store.generation.incrementAndGet();
          }
          return number == 3 ? Fault.THROTTLED : Fault.NONE;
        };

    download(upload());

    assertThat(tree(out)).isEqualTo(tree(source));
    assertThat(transfer.doneBytes()).isEqualTo(transfer.totalBytes());
  }

  @Test
  void aLaterProcessBeginsAgainInAnotherStore() throws IOException {
    write("a", 2 << 20);
    write("b", 2 << 20);
    LocalInput input = LocalInput.of("in", source);
    Path record = out.resolveSibling("record");
    store.faults = number -> number == 1 ? Fault.NONE : Fault.THROTTLED;
    Transfer impatient = new Transfer(Duration.ZERO, _ -> {});
    try (InputUpload first =
        new InputUpload(store, new UploadRecord(record), impatient, new OpenInputs())) {
      assertThatThrownBy(() -> first.add(input)).isInstanceOf(StoreUnavailableException.class);
    }

    store.faults = _ -> Fault.NONE;
    store.place = "new-";
    try (InputUpload second =
        new InputUpload(store, new UploadRecord(record), transfer, new OpenInputs())) {
      download(second.add(input).getFiles());
    }

    assertThat(tree(out)).isEqualTo(tree(source));
  }

  @Test
  void whatIsWrittenToASharedFolderHasItsAccessAndNeedsItsMarker() throws IOException {
    Path own = Files.createDirectory(out);
    Files.setPosixFilePermissions(own, PosixFilePermissions.fromString("rwxrwx---"));
    Path file = own.resolve("inputs/u/f1");
    Address address = Address.of(file.toUri().toString(), own.resolve("README").toString());
    List<Streams.Step> put =
        List.of(stream -> address.put(new Part(Content.of(new byte[1]), 0, 1), stream));
    assertThatThrownBy(() -> Streams.run(put, transfer))
        .isInstanceOf(StoreUnavailableException.class);

    Files.createFile(own.resolve("README"));
    Streams.run(put, transfer);

    assertThat(Stream.of(own.resolve("inputs"), own.resolve("inputs/u"), file))
        .map(it -> PosixFilePermissions.toString(Files.getPosixFilePermissions(it)))
        .containsExactly("rwxrwx---", "rwxrwx---", "rw-rw----");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aMachineIsCutOffOnlyFromAStoreThatTheServersReach(boolean serversReach) throws IOException {
    Path marker = source.resolve("README");
    Address address =
        new Route(
            Address.of(out.toUri().toString(), marker.toString()),
            false,
            () -> serversReach ? Route.Reached.THE_STORE : Route.Reached.NOTHING);
    Transfer impatient = new Transfer(Duration.ZERO, () -> Duration.ZERO, _ -> {});

    Throwable thrown = catchThrowable(() -> impatient.persist(() -> address.get(0, 1).close()));

    assertThat(thrown)
        .isInstanceOf(serversReach ? CutOffException.class : StoreUnavailableException.class);
    if (thrown instanceof CutOffException cutOff) {
      assertThat(cutOff.isOver()).isFalse();
      Files.createFile(marker);
      assertThat(cutOff.isOver()).isTrue();
    }
  }

  @Test
  void anUploadWhosePartsAreLostBeginsAgain() throws IOException {
    write("large", 2 * FakeS3.PART_BYTES + 1);
    store.faults =
        number -> {
          if (number == 4) {
            store.parts.clear();
          }
          return number == 3 ? Fault.THROTTLED : Fault.NONE;
        };
    download(upload());
    assertThat(tree(out)).isEqualTo(tree(source));
  }

  @Test
  void aLaterProcessUploadsOnlyWhatIsMissingUnlessAFileHasBeenTouched() throws IOException {
    Path file = write("large", LARGE);
    LocalInput input = LocalInput.of("in", source);
    Path record = out.resolveSibling(LocalInput.identity(List.of(input)));
    store.faults = number -> number <= 3 ? Fault.NONE : Fault.THROTTLED;
    Transfer impatient = new Transfer(Duration.ZERO, _ -> {});
    try (InputUpload first =
        new InputUpload(store, new UploadRecord(record), impatient, new OpenInputs())) {
      assertThatThrownBy(() -> first.add(input)).isInstanceOf(StoreUnavailableException.class);
    }

    store.faults = _ -> Fault.NONE;
    try (InputUpload second =
        new InputUpload(store, new UploadRecord(record), transfer, new OpenInputs())) {
      FileSet set = second.add(input).getFiles();
      assertThat(store.movedBytes).hasValue(LARGE);
      download(set);
    }
    assertThat(tree(out)).isEqualTo(tree(source));
    assertThat(record).doesNotExist();

    FileTime written = Files.getLastModifiedTime(file);
    Files.setLastModifiedTime(write("large", LARGE), written);
    assertThat(record.getFileName())
        .doesNotHaveToString(LocalInput.identity(List.of(LocalInput.of("in", source))));
  }

  @Test
  void aLaterProcessFetchesOnlyWhatIsMissing() throws IOException {
    write("large", LARGE);
    FileSet set = upload();
    int first = store.requests.get() + 1;
    store.faults = number -> number == first ? Fault.NONE : Fault.THROTTLED;
    store.movedBytes.set(0);

    Transfer impatient = new Transfer(Duration.ZERO, _ -> {});
    assertThatThrownBy(() -> new Downloads(store).into(out, set.getFilesList(), impatient))
        .isInstanceOf(StoreUnavailableException.class)
        .hasMessageContaining("503 SlowDown")
        .hasMessageNotContaining("secret");
    assertThat(out.resolve("large")).doesNotExist();

    store.faults = _ -> Fault.NONE;
    download(set);
    download(set);
    assertThat(tree(out)).isEqualTo(tree(source));
    assertThat(store.movedBytes).hasValue(LARGE);
  }

  @ParameterizedTest
  @ValueSource(ints = {2 << 20, LARGE})
  void aMissingOrDamagedObjectIsNamedAndTheRestStillArrive(int bytes) throws IOException {
    for (String name : List.of("cut", "flipped", "gone")) {
      write(name, bytes);
    }
    write("sound", 100);
    FileSet set = upload();
    store.objects.computeIfPresent("f1", (_, data) -> Arrays.copyOf(data, bytes - 1));
    store.objects.getOrDefault("f2", new byte[0])[bytes / 2] ^= 1;
    store.objects.remove("f3");

    assertThatThrownBy(() -> download(set))
        .isInstanceOf(DamagedObjectException.class)
        .hasMessageContainingAll(
            "cut: the stored object f1 is cut short",
            "flipped: the stored object f2 does not match its digest",
            "gone: the stored object f3 is missing");
    assertThat(tree(out)).containsOnlyKeys("", "sound");
  }

  @Test
  void aFileThatChangesWhileItIsUploadedIsRefused() throws IOException {
    Path file = write("log", 100);
    List<LocalFile> chosen = LocalInput.of("in", source).files();
    Files.setLastModifiedTime(file, FileTime.fromMillis(1));
    Uploads uploads = new Uploads(store, Uploader.getDefaultInstance());
    assertThatThrownBy(() -> uploads.files(chosen, transfer)).hasMessageContaining("log changed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"../x", "/x", "a/../../x", "a//x", "link/x", "link/a/", ".."})
  void nothingIsWrittenOutsideTheFolder(String path) throws IOException {
    Files.createSymbolicLink(Files.createDirectory(out).resolve("link"), source);
    StoredFile file =
        StoredFile.newBuilder().setPath(path).setSha256(Sha256.of(new byte[0])).build();
    assertThatThrownBy(() -> new Downloads(store).into(out, List.of(file), transfer))
        .isInstanceOf(IOException.class);
    assertThat(source).isEmptyDirectory();
    assertThat(out.resolveSibling("x")).doesNotExist();
  }

  @Test
  void aLinkInAFilesPlaceIsReplacedAndNotWrittenThrough() throws IOException {
    write("file", 10);
    Path victim = Files.writeString(source.resolveSibling("victim"), "0123456789");
    Files.createSymbolicLink(Files.createDirectory(out).resolve("file"), victim);
    download(upload());
    assertThat(victim).hasContent("0123456789");
    assertThat(tree(out)).isEqualTo(tree(source));
  }

  private Path write(String path, int bytes) throws IOException {
    byte[] data = new byte[bytes];
    random.nextBytes(data);
    Files.createDirectories(source.resolve(path).resolveSibling(""));
    return Files.write(source.resolve(path), data);
  }

  private FileSet upload() throws IOException {
    return new Uploads(store, Uploader.getDefaultInstance())
        .files(LocalInput.of("in", source).files(), transfer);
  }

  private void download(FileSet set) throws IOException {
    Downloads downloads = new Downloads(store);
    downloads.into(out, downloads.list(set, transfer), transfer);
  }

  private static Map<String, String> tree(Path root) throws IOException {
    Map<String, String> tree = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.toList()) {
        String content =
            Files.isDirectory(path)
                ? "folder"
                : Sha256.of(Files.readAllBytes(path)) + Files.getLastModifiedTime(path);
        tree.put(root.relativize(path).toString(), content + Files.isExecutable(path));
      }
    }
    return tree;
  }
}
