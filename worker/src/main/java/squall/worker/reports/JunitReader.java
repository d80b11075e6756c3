package squall.worker.reports;

import static java.nio.charset.StandardCharsets.UTF_32BE;
import static java.nio.charset.StandardCharsets.UTF_32LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.io.ByteSource;
import com.google.common.io.CharSource;
import com.google.common.primitives.Doubles;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.UnsupportedCharsetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import squall.api.Case;
import squall.api.CaseNames;
import squall.api.CaseReports;
import squall.api.CaseState;

/** Reads JUnit's XML as it streams past. It expands no entity, and opens no other file. */
public final class JunitReader {
  /** The parser holds a whole tag or comment in memory. */
  private static final int TAG_BYTES = 8 << 20;

  private static final Pattern NEVER = Pattern.compile("(?:1970-01-01|1969-12-31)T.*");

  private static final int DECLARATION_BYTES = 1_024;
  private static final int SUITE_CHARS = 500;
  private static final int MOST_FAILURES_OUTSIDE = 100;

  /** Where GoogleTest lists a failure of its global environment. */
  private static final String ENVIRONMENT = "NonTestSuiteFailure";

  private static final Set<String> GENERIC_SUITES = Set.of("", "pytest", ENVIRONMENT);

  private final XMLStreamReader xml;
  private final Meter input;
  private final String source;
  private final CaseSink cases;

  /** Those of flaky cases too, which some tools count in a suite's totals. */
  private int failures;

  private String lastFailed = "";

  /** As for {@link StandIns#inAnyFormat}. */
  private boolean isLate;

  private JunitReader(Meter input, XmlText text, String source, CaseSink cases)
      throws XMLStreamException {
    xml = parsers().createXMLStreamReader(text);
    this.input = input;
    this.source = source;
    this.cases = cases;
  }

  private static XMLInputFactory parsers() {
    XMLInputFactory parsers = XMLInputFactory.newDefaultFactory();
    parsers.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    parsers.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    parsers.setProperty("jdk.xml.cdataChunkSize", CaseList.TEXT_CHARS);
    // These would count each &lt; of a large report.
    parsers.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    parsers.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    return parsers;
  }

  /**
   * Adds a report's cases to the list, and any fault of it under the name {@code source}. Returns
   * false if it is cut short or unreadable.
   */
  public static boolean read(ByteSource report, String source, CaseSink cases) throws IOException {
    Charset charset = UTF_8;
    try {
      charset = charset(report.slice(0, DECLARATION_BYTES).read());
      parse(report, charset, source, cases);
      return true;
    } catch (XMLStreamException | UnsupportedCharsetException e) {
      String why = String.valueOf(e.getMessage()).replaceAll("(?s)^.*Message: |\\.$", "");
      cases.fail(source + CaseReports.UNREAD + why);
      cases.onCutShort(false);
      salvage(report.asCharSource(charset), cases);
      return false;
    }
  }

  private static void parse(ByteSource report, Charset charset, String source, CaseSink cases)
      throws IOException, XMLStreamException {
    try (Meter input = new Meter(report.openStream())) {
      XmlText text = new XmlText(new InputStreamReader(input, charset));
      new JunitReader(input, text, source, cases).readDocument();
    }
  }

  /** The part that could not be read may show failures too. */
  private static void salvage(CharSource report, CaseSink cases) throws IOException {
    CaseSink salvaged =
        new CaseSink() {
          @Override
          public void add(Case.Builder found, Origin origin) {
            cases.onSalvaged(found);
          }

          @Override
          public void fail(String why) {}

          @Override
          public void onBrokenOff(String program, String message) {}
        };
    try (Reader text = report.openStream()) {
      parse(CharSource.wrap(CaseTags.asReport(text)).asByteSource(UTF_8), UTF_8, "", salvaged);
    } catch (XMLStreamException _) {
      // The report has failed its job already, and counts as a crash.
    }
  }

  /** The parser has a name for UTF-32 that Java lacks, and misreads its byte order mark. */
  private static Charset charset(byte[] head) throws XMLStreamException {
    for (Charset wide : List.of(UTF_32BE, UTF_32LE)) {
      if (new String(head, wide).startsWith("<")) {
        return wide;
      }
    }
    return Charset.forName(
        parsers().createXMLStreamReader(new ByteArrayInputStream(head)).getEncoding());
  }

  private void readDocument() throws XMLStreamException {
    if (!nextChild() || !isSuite()) {
      throw new XMLStreamException("It does not begin with <testsuites> or <testsuite>");
    }
    readSuite(List.of());
    while (xml.hasNext()) {
      var _ = next();
    }
  }

  private boolean isSuite() {
    return xml.getLocalName().equals("testsuite") || xml.getLocalName().equals("testsuites");
  }

  /** Any element may hold cases, so none is passed over. */
  private void readSuite(List<String> outer) throws XMLStreamException {
    String suite = attribute("name");
    boolean isNamed = xml.getLocalName().equals("testsuite") && !suite.isBlank();
    List<String> suites = isNamed ? with(outer, suite) : outer;
    boolean admitsFailure = isSuite() && number("failures") + number("errors") > 0;
    int failuresBefore = failures;
    Members members = new Members(suite);
    try {
      while (nextChild()) {
        switch (xml.getLocalName()) {
          case "testcase" -> readCase(suites, members);
          case "failure", "error" -> {
            Case.Builder outside = Case.newBuilder();
            readMark(outside, CaseState.CASE_STATE_FAILED);
            members.fail(outside);
          }
          default -> readSuite(suites);
        }
      }
    } finally {
      members.failed.forEach(outside -> failSuite(members, outside));
    }
    if (admitsFailure && failures == failuresBefore) {
      cases.fail(source + " counts a failure, but names no failed case");
    }
  }

  /** A suite's name is its scope, unless its cases show that they are named otherwise. */
  private void failSuite(Members suite, Case.Builder outside) {
    failures++;
    boolean isScope = suite.inScope || (!suite.any && !GENERIC_SUITES.contains(suite.name));
    outside.setName(suite.name.isBlank() ? "(suite)" : untimed(suite.name));
    boolean isAfter = suite.any || suite.name.equals(ENVIRONMENT);
    cases.add(
        StandIns.mark(outside, isScope ? suite.name : ""),
        Origin.of(
            suite.inScope
                ? Origin.Kind.QUALIFIED
                : isAfter ? Origin.Kind.AFTER_OTHERS : Origin.Kind.BEFORE_OTHERS));
  }

  private void readCase(List<String> suites, Members members) throws XMLStreamException {
    String className = attribute("classname").strip();
    String ownName = attribute("name").strip();
    Case.Builder found =
        Case.newBuilder()
            .setName(
                Stream.of(attribute("classname"), attribute("name"))
                    .filter(part -> !part.isBlank())
                    .distinct()
                    .collect(Collectors.joining(".")))
            .setRunMs((int) (number("time") * 1_000 + 0.5));
    boolean hasTitle = xml.getAttributeValue(null, "name") != null;
    boolean fromPython = attribute("file").endsWith(".py");
    String status = Ascii.toLowerCase(attribute("status"));
    // GoogleTest before 1.13 has no other sign of a suite's failed set-up.
    if (attribute("result").equals("skipped") && NEVER.matcher(attribute("timestamp")).matches()) {
      cases.onUnstarted(className);
    }
    String output = "";
    boolean isToDo = false;
    while (nextChild()) {
      switch (xml.getLocalName()) {
        case "failure", "error", "rerunFailure", "rerunError" ->
            readMark(found, CaseState.CASE_STATE_FAILED);
        case "skipped" -> {
          isToDo |= attribute("type").equals("todo");
          readMark(found, CaseState.CASE_STATE_SKIPPED);
        }
        case "flakyFailure", "flakyError" -> readMark(found.setFlaky(true), found.getState());
        case "testcase" -> readCase(with(suites, ownName), members);
        case "system-out" -> output = readText();
        default -> readSuite(suites);
      }
    }
    found.setState(withStatus(found, status));
    // Node marks a failing todo both ways, and may count it among its suite's failures.
    if (isToDo && found.getState() == CaseState.CASE_STATE_FAILED) {
      failures++;
      found.setState(CaseState.CASE_STATE_SKIPPED).clearDetail();
    }
    boolean failed = found.getState() == CaseState.CASE_STATE_FAILED;
    if (failed && found.getDetail().isBlank()) {
      found.setDetail(output);
    }
    // Jest lists a test whose title is empty. The one in which pytest gave up has no such
    // attribute.
    if (found.getName().isEmpty() && hasTitle && found.getState() == CaseState.CASE_STATE_PASSED) {
      found.setName("(empty title)");
    }
    if (found.getName().isEmpty()) {
      addNameless(found, members);
      return;
    }
    if (className.contains("$")
        && !suites.isEmpty()
        && !CaseNames.scopesOf(className).contains(suites.getLast())) {
      found.setSuite(suites.getLast());
    }
    members.any = true;
    members.inScope |= found.getName().startsWith(members.name + ".");
    failures += failed || found.getFlaky() ? 1 : 0;
    boolean repeated = found.getName().equals(lastFailed);
    lastFailed = failed ? found.getName() : "";
    Origin origin = origin(className, suites);
    Origin known = StandIns.inJunit(found, className, ownName, fromPython, repeated, origin);
    cases.add(
        found, found.hasScope() ? known : StandIns.inAnyFormat(found, "", ownName, isLate, origin));
    isLate = false;
  }

  /** GoogleTest lists a suite's own set-up so, and pytest the test in which it gave up. */
  private void addNameless(Case.Builder found, Members members) {
    switch (found.getState()) {
      case CASE_STATE_FAILED -> members.fail(found);
      case CASE_STATE_SKIPPED ->
          cases.add(
              StandIns.mark(found.setName("(no name)"), ""), Origin.of(Origin.Kind.BEFORE_OTHERS));
      default -> cases.fail(source + " is cut short: it has a case with no name and no verdict");
    }
  }

  /** Node gives every case the class "test", so only its suites tell which it is. */
  private static Origin origin(String className, List<String> suites) {
    if (className.isEmpty() || className.equals("test")) {
      return new Origin(Origin.Kind.LOCAL, "/" + String.join("/", suites), "");
    }
    return new Origin(
        Origin.Kind.QUALIFIED,
        suites.stream()
            .filter(it -> !it.equals(className) && !GENERIC_SUITES.contains(it))
            .collect(Collectors.joining("/")),
        "");
  }

  /** Some tools name a suite by the time, or by a path in the job's folder. */
  private static List<String> with(List<String> outer, String suite) {
    String name = suite.startsWith("/") ? suite.substring(suite.lastIndexOf('/') + 1) : suite;
    String brief = name.substring(0, Math.min(name.length(), SUITE_CHARS));
    return Stream.concat(outer.stream(), Stream.of(untimed(brief))).toList();
  }

  private static String untimed(String suite) {
    return suite.replaceFirst("-\\d{14}$", "");
  }

  /** CTest fails a test that it could not start, but writes it as skipped. */
  private static CaseState withStatus(Case.Builder found, String status) {
    CaseState marked = found.getState();
    boolean couldNotStart =
        status.equals("notrun")
            && marked == CaseState.CASE_STATE_SKIPPED
            && !found.getMessage().startsWith("SKIP_");
    if (couldNotStart || status.startsWith("fail") || status.equals("error")) {
      return CaseState.CASE_STATE_FAILED;
    }
    if (marked != CaseState.CASE_STATE_UNSPECIFIED) {
      return marked;
    }
    return Set.of("notrun", "disabled", "skipped").contains(status)
        ? CaseState.CASE_STATE_SKIPPED
        : CaseState.CASE_STATE_PASSED;
  }

  /** A case's first failure stands, whatever follows. */
  private void readMark(Case.Builder found, CaseState state) throws XMLStreamException {
    String message = attribute("message");
    boolean staysSkipped =
        found.getState() == CaseState.CASE_STATE_SKIPPED
            && attribute("type").equals(StandIns.CANCELLED_BY_NODE);
    String text = readText();
    if (found.getState() != CaseState.CASE_STATE_FAILED && !staysSkipped) {
      found
          .setState(state)
          .setMessage(message.isBlank() ? text.strip().lines().findFirst().orElse("") : message)
          .setDetail(state == CaseState.CASE_STATE_FAILED ? text : "");
    }
  }

  /** Reads to the end of this element, and gives the start of its text. */
  private String readText() throws XMLStreamException {
    StringBuilder text = new StringBuilder();
    for (int depth = 1; depth > 0; ) {
      switch (next()) {
        case XMLStreamConstants.START_ELEMENT -> depth++;
        case XMLStreamConstants.END_ELEMENT -> depth--;
        case XMLStreamConstants.CHARACTERS, XMLStreamConstants.CDATA ->
            text.append(
                xml.getTextCharacters(),
                xml.getTextStart(),
                Math.min(xml.getTextLength(), CaseList.TEXT_CHARS - text.length()));
        default -> {}
      }
    }
    return text.toString();
  }

  /** Returns false at the end of the present element. */
  private boolean nextChild() throws XMLStreamException {
    int event = next();
    while (event != XMLStreamConstants.START_ELEMENT && event != XMLStreamConstants.END_ELEMENT) {
      event = next();
    }
    return event == XMLStreamConstants.START_ELEMENT;
  }

  private int next() throws XMLStreamException {
    input.bytes = 0;
    int event = xml.next();
    isLate |= event == XMLStreamConstants.COMMENT && StandIns.tellsOfLateError(xml.getText());
    return event;
  }

  private String attribute(String name) {
    return Strings.nullToEmpty(xml.getAttributeValue(null, name));
  }

  /** Older Surefires group digits. What is no number counts as 0. */
  private double number(String name) {
    Double value = Doubles.tryParse(attribute(name).replace(",", "").strip());
    return value != null && value > 0 ? value : 0;
  }

  /** What one suite has held so far. */
  private static final class Members {
    final String name;

    /** Outside its cases. */
    final List<Case.Builder> failed = new ArrayList<>();

    boolean any;

    /** A case's name begins with the suite's. */
    boolean inScope;

    Members(String name) {
      this.name = name;
    }

    void fail(Case.Builder outside) {
      if (failed.size() < MOST_FAILURES_OUTSIDE) {
        failed.add(outside);
      }
    }
  }

  /** Counts what the parser reads for one event. */
  private static final class Meter extends FilterInputStream {
    long bytes;

    Meter(InputStream report) {
      super(report);
    }

    @Override
    public int read(byte[] into, int offset, int most) throws IOException {
      if (bytes > TAG_BYTES) {
        throw new IOException("A tag has over %d MiB".formatted(TAG_BYTES >> 20));
      }
      int count = super.read(into, offset, most);
      bytes += Math.max(0, count);
      return count;
    }
  }
}
