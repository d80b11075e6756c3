package squall.cli.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.Case;
import squall.api.CaseState;
import squall.api.Job;
import squall.api.StoredFile;
import squall.client.ListedJob;

@Timeout(60)
class JobWriterTest {
  private static void write(int jobs, Layout layout, OutputStream out) throws IOException {
    try (JobWriter writer = new JobWriter(layout, out)) {
      for (int i = 0; i < jobs; i++) {
        writer.write(ListedJob.of(Job.newBuilder().setId("j" + i).build()));
      }
    }
  }

  @Test
  void jobsKeepTheirOrderAcrossThreads() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();

    write(20_000, new CsvLayout(Optional.empty()), out);

    assertThat(out.toString(UTF_8).lines().skip(1).map(row -> row.substring(0, row.indexOf(','))))
        .containsExactlyElementsOf(IntStream.range(0, 20_000).mapToObj(i -> "j" + i).toList());
  }

  @ParameterizedTest
  @CsvSource({"10000, 16", "16000000, 1"})
  void storedCasesAreFetchedSeveralAtATimeInBoundedMemory(int listBytes, int atOnce)
      throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    AtomicInteger open = new AtomicInteger();
    List<Integer> openAtWaits = new ArrayList<>();
    CaseFetches fetches =
        new CaseFetches(
            job -> {
              open.incrementAndGet();
              return completedFuture(
                  List.of(Case.newBuilder().setName("of " + job.getId()).build()));
            },
            reading -> {
              openAtWaits.add(open.getAndDecrement());
              return reading.get();
            },
            Assertions::fail);

    try (JobWriter writer = new JobWriter(new JsonLayout(), out)) {
      writer.complete(fetches);
      for (int i = 0; i < 100; i++) {
        Job.Builder job = Job.newBuilder().setId("j" + i);
        if (i % 2 == 0) {
          job.getResultBuilder().getReportBuilder().getListBuilder().setBytes(listBytes);
        }
        writer.write(ListedJob.of(job.build()));
      }
    }

    assertThat(Collections.max(openAtWaits)).isEqualTo(atOnce);
    List<String> lines = out.toString(UTF_8).lines().toList();
    assertThat(IntStream.range(0, 100))
        .allMatch(i -> lines.get(i).contains((i % 2 == 0 ? "of j" : "j") + i + '"'));
  }

  @Test
  void documentThatWasNotFinishedHasItsJobsAndNoEnd() throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();

    write(3, new JunitLayout("s1", Optional.empty(), () -> 0, new TestNames(_ -> "run")), out);

    assertThat(out.toString(UTF_8)).contains("j2").endsWith("</testcase>\n</testsuite>\n");
  }

  @Test
  void neitherListsOfFilesNorFailedCasesMakeAChunkLarge() throws IOException {
    List<Integer> sizes = Collections.synchronizedList(new ArrayList<>());
    OutputStream out =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            sizes.add(length);
          }
        };
    Job.Builder withFiles = Job.newBuilder();
    withFiles
        .getResultBuilder()
        .addAllFiles(
            Collections.nCopies(2_000, StoredFile.newBuilder().setPath("f".repeat(100)).build()));
    Job.Builder withCases = Job.newBuilder();
    withCases
        .getResultBuilder()
        .setOutput("x".repeat(2_000))
        .getReportBuilder()
        .addAllCases(
            Collections.nCopies(
                20_000, Case.newBuilder().setState(CaseState.CASE_STATE_FAILED).build()));

    try (JobWriter writer = new JobWriter(new JsonLayout(), out)) {
      writer.completeFiles(_ -> ListedJob.of(withFiles.build()));
      Collections.nCopies(100, ListedJob.of(Job.getDefaultInstance())).forEach(writer::write);
    }
    Layout junit = new JunitLayout("s1", Optional.empty(), () -> 0, new TestNames(_ -> "run"));
    try (JobWriter writer = new JobWriter(junit, out)) {
      writer.write(ListedJob.of(withCases.build()));
    }

    assertThat(sizes.stream().mapToLong(it -> it).sum()).isGreaterThan(40_000_000);
    assertThat(Collections.max(sizes)).isLessThan(2_000_000);
  }

  @Test
  void failedWriteStopsAnEndlessStream() {
    OutputStream full =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            throw new IOException("No space left");
          }
        };

    assertThatThrownBy(() -> write(Integer.MAX_VALUE, new JsonLayout(), full))
        .isInstanceOf(CompletionException.class)
        .hasRootCauseMessage("No space left");
  }
}
