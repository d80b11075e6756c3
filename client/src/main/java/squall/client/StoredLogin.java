package squall.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import io.grpc.Status;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import squall.api.Owners;

/**
 * What `squall login` keeps for one cluster, as it was when it was read. The file has the fields of
 * a LoginReply, and `named`, `idTokenFile` and `savedMs`. The Python client reads and renews it
 * too.
 */
public final class StoredLogin {
  private static final String JSON = ".json";

  /** A file's lock keeps out only other processes. */
  private static final Object LOCKING = new Object();

  private final Path file;
  private final Map<String, String> fields;

  private StoredLogin(Path file, Map<String, String> fields) {
    this.file = file;
    this.fields = fields;
  }

  private interface Step<T> {
    T run() throws IOException;
  }

  /** Those in a folder, the latest first. */
  public static List<StoredLogin> allIn(Path folder) {
    List<StoredLogin> all = new ArrayList<>();
    File[] files = folder.toFile().listFiles();
    for (File each : files == null ? new File[0] : files) {
      if (each.getName().endsWith(JSON)) {
        read(each.toPath()).ifPresent(all::add);
      }
    }
    all.sort(Comparator.comparing((StoredLogin it) -> it.field("savedMs")).reversed());
    return all;
  }

  /** Keeps a login, with a copy of the certificates that it trusted, for its owner alone. */
  public static StoredLogin save(
      Path folder,
      List<ServerUrl> named,
      @Nullable Path caFile,
      @Nullable Path idTokenFile,
      Map<String, String> reply)
      throws IOException {
    String urls = named.stream().map(ServerUrl::toString).collect(joining(","));
    Map<String, String> fields = new TreeMap<>(reply);
    fields.put("named", urls);
    fields.put("savedMs", Long.toString(System.currentTimeMillis()));
    fields.put("idTokenFile", idTokenFile == null ? "" : idTokenFile.toAbsolutePath().toString());
    String name = Hashing.sha256().hashString(urls, UTF_8).toString().substring(0, 16);
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    StoredLogin login = new StoredLogin(folder.resolve(name + JSON), fields);
    return login.locked(
        () -> {
          if (caFile == null) {
            Files.deleteIfExists(login.certificates());
          } else {
            replace(login.certificates(), Files.readAllBytes(caFile));
          }
          replace(login.file, FlatJson.write(fields));
          return login;
        });
  }

  /** The name under which it submits. */
  public String name() {
    return field("name");
  }

  /** The servers that the login was given. */
  public List<ServerUrl> servers() {
    return ServerUrl.parseList(field("named"));
  }

  /**
   * Those, and then the ones that they listed, unless these would be sent its token unprotected.
   */
  List<ServerUrl> knownServers() {
    boolean needsTls = servers().stream().anyMatch(ServerUrl::tls);
    return ServerUrl.parseList(field("named") + "," + field("servers")).stream()
        .filter(url -> url.tls() || !needsTls)
        .distinct()
        .toList();
  }

  /** Its token is never sent to other servers than these, and those that they listed. */
  public boolean isFor(List<ServerUrl> urls) {
    return ServerUrl.parseList(field("named") + "," + field("servers")).containsAll(urls);
  }

  public @Nullable Path caFile() {
    return Files.exists(certificates()) ? certificates() : null;
  }

  String token() {
    return field("token");
  }

  /**
   * A token in place of one that was refused. It blocks. Processes take turns, and a later one
   * finds the first one's token, since a provider may let a ticket be used only once.
   */
  String renew(String refused, LoginCalls calls) {
    try {
      return locked(
          () -> {
            StoredLogin now =
                read(file)
                    .filter(it -> Owners.of(it.name()).equals(Owners.of(name())))
                    .orElseThrow(() -> ended("It was logged out."));
            return now.token().equals(refused) ? now.fetchToken(calls) : now.token();
          });
    } catch (IOException e) {
      throw ended("A file cannot be used: " + e.getMessage() + ".");
    }
  }

  /** Forgets it here, and then has the cluster and the provider end it. */
  public void logOut() throws IOException {
    locked(
        () -> {
          StoredLogin last = read(file).orElse(this);
          Files.deleteIfExists(file);
          try {
            new LoginCalls(knownServers(), caFile()).logout(last.token(), last.field("ticket"));
          } finally {
            Files.deleteIfExists(certificates());
          }
          return last;
        });
  }

  private String fetchToken(LoginCalls calls) throws IOException {
    Map<String, String> reply;
    if (field("ticket").isEmpty() && field("idTokenFile").isEmpty()) {
      throw ended("The provider offers no renewal.");
    }
    try {
      reply =
          field("ticket").isEmpty()
              ? calls.exchange(Path.of(field("idTokenFile")))
              : calls.redeem(field("ticket"));
    } catch (SquallException e) {
      throw e.isTemporary() ? e : ended(String.valueOf(e.getMessage()));
    }
    if (!Owners.of(reply.getOrDefault("name", "")).equals(Owners.of(name()))) {
      throw ended("Its renewal is for somebody else.");
    }
    Map<String, String> next = new TreeMap<>(fields);
    next.putAll(reply);
    replace(file, FlatJson.write(next));
    return reply.getOrDefault("token", "");
  }

  private SquallException ended(String why) {
    return new SquallException(
        Status.Code.UNAUTHENTICATED,
        "The login of %s has ended, and cannot be renewed. %s Run 'squall login', or 'squall logout'."
            .formatted(name(), why));
  }

  private <T> T locked(Step<T> step) throws IOException {
    synchronized (LOCKING) {
      try (FileChannel lock = FileChannel.open(beside(".lock"), CREATE, WRITE)) {
        lock.lock();
        return step.run();
      }
    }
  }

  private Path certificates() {
    return beside(".pem");
  }

  private Path beside(String ending) {
    return file.resolveSibling(String.valueOf(file.getFileName()).replace(JSON, ending));
  }

  private String field(String name) {
    return fields.getOrDefault(name, "");
  }

  private static Optional<StoredLogin> read(Path file) {
    try {
      return Optional.of(new StoredLogin(file, FlatJson.read(Files.readAllBytes(file))));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      // The parser's own message may quote a secret.
      throw new UncheckedIOException(
          new IOException(file + " cannot be read. Delete it, and run 'squall login'."));
    }
  }

  /** A temporary file is its owner's alone. */
  private static void replace(Path file, byte[] bytes) throws IOException {
    Path draft = Files.createTempFile(file.resolveSibling(""), ".draft", null);
    try {
      Files.write(draft, bytes, WRITE, SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** It holds secrets, which must stay out of logs. */
  @Override
  public String toString() {
    return "StoredLogin[" + name() + "]";
  }
}
