package squall.worker.process.confinement;

import static java.util.Objects.requireNonNull;
import static squall.worker.linux.Namespaces.Extra.OWN_PROCESS_LIST;
import static squall.worker.linux.Namespaces.Extra.USER_NAMESPACE;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import squall.worker.linux.Child;
import squall.worker.linux.Descriptor;
import squall.worker.linux.ImageRoot;
import squall.worker.linux.Namespaces;
import squall.worker.linux.Namespaces.Extra;
import squall.worker.linux.Self;
import squall.worker.linux.SpawnRequest;
import squall.worker.linux.Spawner;
import squall.worker.linux.Spawner.CannotRun;
import squall.worker.process.RunnerSettings;
import squall.worker.process.folders.WorkFolders;
import squall.worker.process.folders.Workspace;
import squall.worker.process.images.Image;

/**
 * Keeps jobs and their scripts from tokens, from the worker and from each other, as far as this
 * machine allows. It finds out how far by trial, as the worker starts.
 */
public final class Confinement {
  private static final long TRIAL_MS = 60_000;
  private static final int TRIES = 3;

  /** Each list has the best first. */
  private static final List<Set<Extra>> FOR_ROOT =
      List.of(Set.of(USER_NAMESPACE, OWN_PROCESS_LIST), Set.of(USER_NAMESPACE), Set.of());

  private static final List<Set<Extra>> FOR_OTHERS = List.of(Set.of(USER_NAMESPACE));

  public final StoreFolders store = new StoreFolders();

  private final JobUser user;
  private final Supplier<List<Path>> tokens;
  private final List<Path> hidden = new ArrayList<>();
  private final Path ownFolders;
  private final boolean isWanted;

  /** Null if jobs are not confined. */
  private @Nullable Set<Extra> extras;

  /** Why the last choice that failed did. */
  private String refusal = "";

  /** Fails if no job could run here, or if a job of another user could read a token. */
  public Confinement(RunnerSettings settings, Workspace workspace)
      throws IOException, InterruptedException {
    user = settings.user();
    isWanted = settings.confine();
    tokens = settings.hidden();
    ownFolders = workspace.sharedFolder().toRealPath();
    hidden.addAll(workspace.sharedFolders());
    for (Path standard : new WorkFolders(settings.environment()).candidates()) {
      hidden.add(Workspace.sharedFolderIn(standard));
    }
    Path program = Files.createFile(workspace.newPath("trial"));
    try {
      Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwxr-xr-x"));
      if (!Files.isExecutable(program)) {
        throw new IOException(
            "Jobs could not run their files in %s, which is mounted noexec. Choose another --work-dir."
                .formatted(settings.workDir().path()));
      }
      SpawnRequest trial =
          new SpawnRequest(List.of(program.toString()), Map.of(), program.resolveSibling(""));
      if (!isWanted || !choose(trial)) {
        succeeds(user.impersonate(trial));
        requireTokensUnreadable();
      }
    } catch (CannotRun e) {
      throw new IOException(
          "Jobs could not start in %s (%s). Let their user enter it and every folder above it, or choose another --work-dir."
              .formatted(settings.workDir().path(), e.getMessage()),
          e);
    } finally {
      Files.deleteIfExists(program);
    }
  }

  /** The command as jobs run it: of all the worker's folders, it sees only {@code own}. */
  public SpawnRequest apply(SpawnRequest command, List<Path> own, @Nullable Image image)
      throws IOException {
    return apply(command, own, List.of(), image);
  }

  /** The same, with inputs mounted in those folders. That needs confinement to be in force. */
  public SpawnRequest apply(
      SpawnRequest command, List<Path> own, List<Namespaces.ReadOnly> inputs, @Nullable Image image)
      throws IOException {
    if (image != null) {
      ImageRoot root = new ImageRoot(image.root(), own, image.temporaries());
      return user.impersonate(
          command.with(
              new Namespaces(requireNonNull(extras), List::of, own, inputs, user.isRoot(), root)));
    }
    if (extras == null) {
      return user.impersonate(command);
    }
    List<Path> paths = hiddenNow();
    Path folder = command.folder().normalize();
    for (Path path : paths) {
      if (folder.startsWith(path) && own.stream().noneMatch(folder::startsWith)) {
        throw new CannotRun(
            "%s is hidden from jobs. Run it elsewhere, or start the worker with --no-confine"
                .formatted(path));
      }
    }
    return user.impersonate(
        command.with(
            new Namespaces(
                extras, () -> hiddenNow(store.present()), own, inputs, user.isRoot(), null)));
  }

  /** Fails if jobs were to be confined, and could read this file or its successor all the same. */
  public void requireHidden(Path tokenFile) throws IOException, InterruptedException {
    if (isWanted && !isInForce() && jobsCanRead(tokenFile)) {
      throw new IOException(
          ("This system refuses the worker namespaces, so its jobs could read its token in %s. To"
                  + " accept that, give 'squall up' or 'squall worker' --no-confine. Or start the"
                  + " worker as root with --job-user USER. See Confinement in docs/security.md.")
              .formatted(tokenFile));
    }
    if (isInForce() && jobsCanRead(tokenFile) && isHiddenAlone(tokenFile.toRealPath())) {
      throw new IOException(
          ("%s lies among other things, so jobs could read a token that takes its place. Move it to"
               + " a folder of its own, which is no home and not open to all. Or start the worker"
               + " as root, with a --job-user who cannot read it.")
              .formatted(tokenFile));
    }
  }

  /** The cover on a file goes when that is replaced, and the one on a folder stays. */
  private boolean isHiddenAlone(Path file) {
    return hiddenNow().contains(file);
  }

  /** All that is to be hidden, but for what holds jobs' own folders. It may wait. */
  public List<Path> hiddenElsewhere() {
    return hiddenNow(store.present()).stream().filter(it -> !ownFolders.startsWith(it)).toList();
  }

  private boolean jobsCanRead(Path file) throws IOException, InterruptedException {
    return Files.isRegularFile(file)
        && succeeds(user.impersonate(SpawnRequest.chore("[ -r \"$1\" ]", file.toString())));
  }

  public boolean isInForce() {
    return extras != null;
  }

  /** Without a user namespace, a process finds the machine's files through /proc. */
  public boolean canHideMachine() {
    return extras != null && extras.contains(USER_NAMESPACE);
  }

  /** What the operator should know. */
  public String describe() {
    String exposed = user instanceof JobUser.Same ? "tokens and other jobs'" : "other jobs'";
    if (extras == null) {
      return "Jobs are not confined, and can read %s secrets.%s"
          .formatted(exposed, refusal.isEmpty() ? "" : refused("namespaces"));
    }
    if (!extras.contains(USER_NAMESPACE)) {
      return "Jobs are only partly confined, and can reach %s secrets through /proc.%s"
          .formatted(exposed, refused("user namespaces"));
    }
    List<String> paths = hiddenNow().stream().map(Path::toString).toList();
    return "Jobs are confined, and cannot see into %s.%s"
        .formatted(
            String.join(", ", paths),
            extras.contains(OWN_PROCESS_LIST) ? "" : " They do see other processes' arguments.");
  }

  private String refused(String what) {
    return " This system refuses the worker %s (%s). See Confinement in docs/security.md."
        .formatted(what, refusal);
  }

  private boolean choose(SpawnRequest trial) throws IOException, InterruptedException {
    for (Set<Extra> choice : Self.userId() == 0 ? FOR_ROOT : FOR_OTHERS) {
      extras = choice;
      // A hidden path may vanish under one trial, as another worker's folder does when it leaves.
      for (int tries = 0; tries < TRIES; tries++) {
        if (passes(trial)) {
          return true;
        }
      }
    }
    extras = null;
    return false;
  }

  private boolean passes(SpawnRequest trial) throws IOException, InterruptedException {
    try {
      if (succeeds(apply(trial, List.of(trial.folder()), null))) {
        return true;
      }
      refusal = "a trial was killed";
    } catch (CannotRun e) {
      throw e;
    } catch (IOException e) {
      // A passing shortage must not leave the worker unconfined for good.
      if (Namespaces.isShortage(e)) {
        throw e;
      }
      refusal = String.valueOf(e.getMessage());
    }
    return false;
  }

  private void requireTokensUnreadable() throws IOException, InterruptedException {
    if (user instanceof JobUser.Other other && !user.isRoot()) {
      for (Path file : tokens.get()) {
        if (jobsCanRead(file)) {
          throw new IOException(
              "Jobs run as %s, who can read the token in %s. Run 'chmod 600' on it."
                  .formatted(other.name(), file));
        }
      }
    }
  }

  /** Looked up for each process, since a token's file may be replaced, or a cluster made, later. */
  private List<Path> hiddenNow() {
    return hiddenNow(List.of());
  }

  private List<Path> hiddenNow(List<Path> more) {
    List<Path> paths = new ArrayList<>();
    for (Path path : Iterables.concat(tokens.get(), hidden, more)) {
      try {
        if (path.toFile().exists()) {
          Path real = path.toRealPath();
          if (paths.stream().noneMatch(real::startsWith)) {
            paths.removeIf(other -> other.startsWith(real));
            paths.add(real);
          }
        }
      } catch (IOException _) {
        // It has just gone.
      }
    }
    return paths;
  }

  private static boolean succeeds(SpawnRequest command) throws IOException, InterruptedException {
    try (Descriptor nothing = Descriptor.open(Path.of("/dev/null"))) {
      Child child = Spawner.spawn(command, Spawner.UNMARKED, nothing, nothing);
      return child.await(TRIAL_MS).filter(remains -> remains.exitCode() == 0).isPresent();
    }
  }
}
