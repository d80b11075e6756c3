package squall.worker.reports;

import com.google.common.base.CharMatcher;
import com.google.common.io.ByteSource;
import com.google.common.primitives.Bytes;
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
import java.util.LinkedHashSet;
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
 * @param beganMs a report from before this Unix time was copied or unpacked from an earlier run
 * @param optional the command has failed or skipped its work, so it need have left none
 */
public record ReportFiles(
    Lease lease, Path folder, Predicate<LocalFile> wasGiven, long beganMs, boolean optional) {
  static final ReportSource OUTPUT = ReportSource.parse(ReportSource.OUTPUT);

  /** Archives keep times to one or two seconds. */
  private static final long ROUNDING_MS = 2_000;

  /** Takes the file with the job's whole output, and a real folder that it must lie in. */
  public void readInto(CaseList cases, Path root, Path output) throws IOException {
    read(cases, root, output, true);
    boolean hasNone = cases.isEmpty();
    if (!hasNone) {
      cases.addSavedPasses(lease);
    }
    if (hasNone && !optional) {
      failAsEmpty(cases, "its reports hold no case");
    } else if (!optional) {
      cases.holdTo(lease);
    }
  }

  /** The same while it runs, and with no verdict. */
  public void readSoFar(CaseList cases, Path root, Path output) throws IOException {
    read(cases, root, output, false);
    cases.addSavedPasses(lease);
  }

  /** A job with nothing left to run looks like one whose tests could not start. */
  private void failAsEmpty(CaseList cases, String why) {
    String advice = ". It resumed from a checkpoint, and a suite must not save past its last test";
    cases.fail(lease.hasCheckpoint() ? why + advice : why);
  }

  private void read(CaseList cases, Path root, Path output, boolean ended) throws IOException {
    Set<ReportSource> seen = new HashSet<>();
    List<String> sources = List.copyOf(new LinkedHashSet<>(lease.getSpec().getReportsList()));
    for (int number = 0; number < sources.size(); number++) {
      ReportSource source = ReportSource.parse(sources.get(number));
      int place = number;
      boolean isOnly = sources.size() == 1 && !isPattern(source);
      Consumer<String> begin =
          path -> cases.begin(new CasePlaces.Report(place, isOnly ? "" : path));
      if (!source.equals(OUTPUT)) {
        readFiles(source, root, seen, begin, cases, ended);
      } else {
        begin.accept(source.place());
        LocalFile said = OutputFiles.inside(root, output, "its output");
        if (!TapReader.read(lines(said, ended), said.path(), cases) && !optional) {
          failAsEmpty(cases, "its output holds no TAP report");
        }
      }
    }
    cases.settle(optional);
  }

  /** The reports that the job has written so far, with its output up to that many bytes. */
  public Map<ReportSource, LocalFile> list(Path root, Path output, long outputBytes)
      throws IOException {
    Map<ReportSource, LocalFile> all = new LinkedHashMap<>();
    for (String text : lease.getSpec().getReportsList()) {
      ReportSource source = ReportSource.parse(text);
      if (source.equals(OUTPUT)) {
        LocalFile said = OutputFiles.inside(root, output, "its output");
        long bytes = Math.min(outputBytes, said.bytes());
        all.put(source, new LocalFile(said.path(), bytes, false, said.written(), said.source()));
      } else {
        OutputFiles found = new OutputFiles(folder, lease);
        found.add(source.place());
        for (LocalFile file : ownFiles(found)) {
          if (!isStale(file)) {
            all.put(new ReportSource(source.isTap(), file.path()), file);
          }
        }
      }
    }
    return all;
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
      boolean ended)
      throws IOException {
    OutputFiles found = new OutputFiles(folder, lease);
    try {
      found.add(source.place());
    } catch (OutputFiles.Unfit | AccessDeniedException e) {
      cases.fail("its reports could not be read: " + e.getMessage());
    }
    // Beside the attempt's own folder lie the worker's setups and inputs, which may be as new.
    Predicate<Path> isGiven = it -> it.startsWith(root.resolveSibling("")) && !it.startsWith(root);
    found
        .linksOut(beganMs - ROUNDING_MS, isGiven)
        .forEach(link -> cases.fail(link + " is a link out of the job's folder"));
    List<LocalFile> files = ownFiles(found);
    if (files.isEmpty() && !optional) {
      failAsEmpty(cases, "it wrote no report '%s' in $SQUALL_JOB_DIR".formatted(source.place()));
    }
    for (LocalFile file : files) {
      if (seen.add(new ReportSource(source.isTap(), file.path()))) {
        begin.accept(file.path());
        readFile(file, source.isTap(), cases, ended);
      }
    }
  }

  private void readFile(LocalFile file, boolean isTap, CaseList cases, boolean ended)
      throws IOException {
    String name = "the report " + file.path();
    if (isStale(file)) {
      cases.fail(name + " is older than the job");
    } else if (!isTap) {
      JunitReader.read(bytes(file), name, cases);
    } else if (!TapReader.read(lines(file, ended), name, cases)) {
      cases.fail(name + " holds no TAP");
    }
  }

  /** The file's time of change allows for a clock that was set back. */
  private boolean isStale(LocalFile file) throws IOException {
    var changed = (FileTime) Files.getAttribute(folder.resolve(file.path()), "unix:ctime");
    return file.written().toMillis() < Math.min(beganMs, changed.toMillis()) - ROUNDING_MS;
  }

  /** Half a line of a running job may yet end in a skip. */
  private static ByteSource lines(LocalFile file, boolean ended) throws IOException {
    if (ended) {
      return bytes(file);
    }
    long from = Math.max(0, file.bytes() - TapLines.LINE_BYTES);
    int last = Bytes.lastIndexOf(bytes(file).slice(from, file.bytes() - from).read(), (byte) '\n');
    return bytes(file).slice(0, last < 0 ? 0 : from + last + 1);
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
