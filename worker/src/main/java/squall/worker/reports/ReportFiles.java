package squall.worker.reports;

import com.google.common.base.CharMatcher;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import squall.api.Lease;
import squall.api.ReportSource;
import squall.client.files.LocalFile;
import squall.worker.files.OutputFiles;

/**
 * Finds and reads the reports that a job's command has left.
 *
 * @param folder the job's, by its real path
 * @param wasGiven whether a file is as the job was given it, and so no report of its own
 * @param isOldCopy whether it is a copy of an input, whose given time makes it look new
 * @param beganMs a report from before this Unix time was copied or unpacked from an earlier run
 * @param optional the command has failed or skipped its work, so it need have left none
 */
public record ReportFiles(
    Lease lease,
    Path folder,
    Predicate<LocalFile> wasGiven,
    Predicate<LocalFile> isOldCopy,
    long beganMs,
    boolean optional) {
  static final ReportSource OUTPUT = ReportSource.parse(ReportSource.OUTPUT);

  /** Archives keep times to one or two seconds. */
  private static final long ROUNDING_MS = 2_000;

  /** A report that the job has written so far. */
  record Written(CasePlaces.Report report, ReportSource source, LocalFile file) {}

  /** For a job with no inputs. */
  public ReportFiles(
      Lease lease, Path folder, Predicate<LocalFile> wasGiven, long beganMs, boolean optional) {
    this(lease, folder, wasGiven, _ -> false, beganMs, optional);
  }

  /** For a command that has exited by itself. */
  public Reading readInto(CaseList cases, Path root, Path output) throws IOException {
    return readInto(cases, root, output, /* wasKilled= */ false);
  }

  /** Takes the file with all that the job has printed, and a real folder that it must lie in. */
  public Reading readInto(CaseList cases, Path root, Path output, boolean wasKilled)
      throws IOException {
    Set<ReportSource> seen = new HashSet<>();
    List<ReportSource> sources = sources();
    for (int number = 0; number < sources.size(); number++) {
      ReportSource source = sources.get(number);
      int place = number;
      Consumer<String> begin = path -> cases.begin(report(sources, place, path));
      if (!source.equals(OUTPUT)) {
        readFiles(source, root, seen, begin, cases, wasKilled);
      } else {
        begin.accept(source.place());
        LocalFile said = OutputFiles.inside(root, output, "its output");
        if (!TapReader.read(tap(said, wasKilled, cases), said.path(), cases) && !optional) {
          failAsEmpty(cases, "its output holds no TAP report");
        }
      }
    }
    if (cases.isEmpty() && !optional) {
      failAsEmpty(cases, "its reports hold no case");
    }
    return cases.settle(optional);
  }

  private List<ReportSource> sources() {
    return lease.getSpec().getReportsList().stream().distinct().map(ReportSource::parse).toList();
  }

  private CasePlaces.Report report(List<ReportSource> sources, int number, String path) {
    boolean isOnly = sources.size() == 1 && !isPattern(sources.getFirst());
    return CasePlaces.Report.of(number, isOnly ? "" : path, lease.getJobId());
  }

  /** A job with nothing left to run looks like one whose tests could not start. */
  private void failAsEmpty(CaseList cases, String why) {
    String advice = ". It resumed from a checkpoint, and a suite must not save past its last test";
    cases.fail(lease.hasCheckpoint() ? why + advice : why);
  }

  /** The reports that the job has written so far, with its output up to that many bytes. */
  List<Written> list(Path root, Path output, long outputBytes) throws IOException {
    Map<ReportSource, Written> all = new LinkedHashMap<>();
    List<ReportSource> sources = sources();
    for (int number = 0; number < sources.size(); number++) {
      ReportSource source = sources.get(number);
      if (source.equals(OUTPUT)) {
        LocalFile said = OutputFiles.inside(root, output, "its output");
        long bytes = Math.min(outputBytes, said.bytes());
        LocalFile part = new LocalFile(said.path(), bytes, false, said.written(), said.source());
        all.put(source, new Written(report(sources, number, source.place()), source, part));
      } else {
        OutputFiles found = new OutputFiles(folder, lease);
        found.add(source.place());
        for (LocalFile file : ownFiles(found)) {
          if (!isStale(file)) {
            ReportSource own = new ReportSource(source.isTap(), file.path());
            all.putIfAbsent(own, new Written(report(sources, number, file.path()), own, file));
          }
        }
      }
    }
    return List.copyOf(all.values());
  }

  /** Its JUnit reports so far. */
  public List<LocalFile> junitFiles(Path root, Path output) throws IOException {
    return list(root, output, 0).stream()
        .filter(it -> !it.source().isTap())
        .map(Written::file)
        .toList();
  }

  /** Whether it may match several files. */
  static boolean isPattern(ReportSource source) {
    return CharMatcher.anyOf("*?[{").matchesAnyOf(source.place());
  }

  private List<LocalFile> ownFiles(OutputFiles found) {
    return found.all().stream()
        .filter(wasGiven.negate())
        .sorted(Comparator.comparing(LocalFile::path))
        .toList();
  }

  private void readFiles(
      ReportSource source,
      Path root,
      Set<ReportSource> seen,
      Consumer<String> begin,
      CaseList cases,
      boolean wasKilled)
      throws IOException {
    OutputFiles found = new OutputFiles(folder, lease);
    try {
      found.add(source.place());
    } catch (OutputFiles.Unfit | AccessDeniedException e) {
      cases.fail("its reports could not be read: " + e.getMessage());
    }
    // Beside the attempt's own folder lie the worker's setups and inputs, which may be as new.
    Predicate<Path> isGiven = it -> it.startsWith(root.resolveSibling("")) && !it.startsWith(root);
    for (String link : found.linksOut(beganMs - ROUNDING_MS, isGiven)) {
      if (!isPattern(source) || !leadsToAnothersFile(folder.resolve(link), isGiven)) {
        cases.fail(link + " is a link out of the job's folder");
      }
    }
    List<LocalFile> files = ownFiles(found);
    if (files.isEmpty() && !optional) {
      failAsEmpty(cases, "it wrote no report '%s' in $SQUALL_JOB_DIR".formatted(source.place()));
    }
    for (LocalFile file : files) {
      if (seen.add(new ReportSource(source.isTap(), file.path()))) {
        begin.accept(file.path());
        readFile(file, source.isTap(), cases, wasKilled);
      }
    }
  }

  /** A file that the job was given, or that has not changed since it began, is no report of its. */
  private boolean leadsToAnothersFile(Path link, Predicate<Path> isGiven) {
    try {
      Path real = link.toRealPath();
      var changed = (FileTime) Files.getAttribute(real, "unix:ctime");
      // In an image the link may lead elsewhere than it does here.
      return lease.getSpec().getImage().isEmpty()
          && Files.isRegularFile(real)
          && (isGiven.test(real) || changed.toMillis() < beganMs - ROUNDING_MS);
    } catch (IOException _) {
      return false;
    }
  }

  private void readFile(LocalFile file, boolean isTap, CaseList cases, boolean wasKilled)
      throws IOException {
    String name = "the report " + file.path();
    if (isStale(file)) {
      cases.fail(name + " is older than the job");
    } else if (!isTap) {
      JunitReader.read(bytes(file), name, cases);
    } else if (!TapReader.read(tap(file, wasKilled, cases), name, cases)) {
      cases.fail(name + " holds no TAP");
      cases.onCutShort(false);
    }
  }

  /**
   * A crash cuts buffered output anywhere, and half a line may fail a case that does not exist. The
   * crash itself is owed in its place. After the suite's own exit the line may well be whole, so
   * that crash asks for a new pass, as an unmet plan does.
   */
  private ByteSource tap(LocalFile file, boolean wasKilled, CaseList cases) throws IOException {
    ByteSource all = bytes(file);
    long ended = optional ? TapLines.startOfUnendedFailure(all, file.bytes()) : file.bytes();
    if (ended == file.bytes() || (!wasKilled && GrowingTap.isWhole(all))) {
      return all;
    }
    if (!wasKilled) {
      cases.onCutShort(/* lacksCases= */ true);
    }
    return all.slice(0, ended);
  }

  /** The file's time of change allows for a clock that was set back. */
  private boolean isStale(LocalFile file) throws IOException {
    var changed = (FileTime) Files.getAttribute(folder.resolve(file.path()), "unix:ctime");
    return file.written().toMillis() < Math.min(beganMs, changed.toMillis()) - ROUNDING_MS
        || isOldCopy.test(file);
  }

  static ByteSource bytes(LocalFile file) {
    return new ByteSource() {
      @Override
      public InputStream openStream() throws IOException {
        return Channels.newInputStream(file.source().open());
      }
    };
  }
}
