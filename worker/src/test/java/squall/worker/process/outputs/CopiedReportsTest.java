package squall.worker.process.outputs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.JobSpec;
import squall.client.files.LocalFile;
import squall.worker.AttemptResult;
import squall.worker.process.Bench;
import squall.worker.process.FakeStore;

/** Jobs that were given the report of an earlier run, and leave one like it. */
class CopiedReportsTest extends Bench {
  private static final FileTime WRITTEN = FileTime.from(Instant.parse("2024-05-06T12:00:00Z"));
  private static final String DATED = report("timestamp=\"2024-05-06T04:59:58\"");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyOfAnInputPassesOnlyOnceItsTestsHaveRun(boolean confined) throws Exception {
    confine(confined);
    store.set(dir.resolve("store"));
    Path old = Files.setLastModifiedTime(Files.writeString(dir.resolve("r"), DATED), WRITTEN);
    JobSpec.Builder spec = JobSpec.newBuilder().addReports("junit:build/*.xml");
    spec.addInputsBuilder()
        .setName("project")
        .setFiles(store.uploads().files(List.of(LocalFile.of("r.xml", old)), FakeStore.transfer()));
    String copy = "cp -r project build; chmod u+w build; ";

    assertFailedAsACopy(run(script(copy).setSpec(spec)));
    assertThat(run(script(copy + "sed -i s/:58/:59/ build/r.xml").setSpec(spec)).succeeded())
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"cp old new.xml", "mv old new.xml; touch new.xml"})
  void aCopyOfAShippedReportFailsItsJob(String copy) throws Exception {
    assertFailedAsACopy(runWith(DATED, copy));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20_000})
  void soDoesACopyOfSurefiresWhichHasNoTimestamp(int jars) throws Exception {
    String old = surefires("2024-05-06T11-59-58_123", jars);
    String copy = "cp old TEST-BootTest.xml; ";

    assertFailedAsACopy(runWith(old, copy));
    assertThat(runWith(old, copy + "sed -i s/58_123/59_004/ TEST-*").succeeded()).isTrue();
  }

  @Test
  void surefireWithNoTrueClockMayWriteJustWhatWasExpected() throws Exception {
    assertThat(runWith(surefires("2020-01-01T00-00-00_000", 1), "cat old > new.xml").succeeded())
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "time=\"0.25\"",
    "timestamp=\"1970-01-01T00:00:03\"",
    "timestamp=\"2020-01-01T00:00:03\"",
    "timestamp=\"2024-05-06\"",
    "timestamp=\"2024-05-66T04:59:58\""
  })
  void aRunWithNoTrueClockMayWriteJustWhatWasExpected(String attribute) throws Exception {
    String expected = report(attribute);

    AttemptResult end = runWith(expected, "printf '" + expected + "' > new.xml; cmp old new.xml");

    assertThat(end.succeeded()).isTrue();
  }

  private AttemptResult runWith(String old, String text) throws Exception {
    var files = squall.api.Files.newBuilder();
    files
        .addFilesBuilder()
        .setPath("old")
        .setData(ByteString.copyFromUtf8(old))
        .setWrittenNs(WRITTEN.to(TimeUnit.NANOSECONDS));
    shipped = files.build();
    return run(
        script(text).setSpec(JobSpec.newBuilder().addReports("junit:*.xml").setFilesDigest("d")));
  }

  private static void assertFailedAsACopy(AttemptResult end) {
    assertThat(end.succeeded()).isFalse();
    assertThat(end.output()).contains(".xml is a copy of");
    assertThat(end.stored().getReport().getCounts().getPassed()).isZero();
    assertThat(end.trouble()).isNull();
  }

  /** As 3.2.5 to 3.6.1 write it, but for the other properties. */
  private static String surefires(String start, int jars) {
    return """
    <testsuite xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" version="3.0.2" name="BootTest"
        xsi:noNamespaceSchemaLocation="surefire-test-report.xsd" time="0.031" tests="1">
      <properties>
        <property name="java.class.path" value="%s"/>
        <property name="sun.java.command" value="booter.jar /w/target/surefire %s-jvmRun1 1tmp"/>
      </properties>
      <testcase name="boot" classname="BootTest" time="0.017"/>
    </testsuite>
    """
        .formatted("/lib/a.jar:".repeat(jars), start);
  }

  private static String report(String attribute) {
    return "<testsuite " + attribute + "><testcase name=\"boot\"/></testsuite>";
  }
}
