package squall.worker.reports;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.primitives.Doubles;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import squall.api.Case;
import squall.api.CaseState;

/** Reads JUnit's XML as it streams past. It expands no entity, and opens no other file. */
public final class JunitReader {
  /** The parser holds a whole tag or comment in memory. */
  private static final int TAG_BYTES = 8 << 20;

  /** What Surefire, Gradle and unittest call a failure of a whole class. */
  private static final Set<String> FIXTURES =
      Set.of("", "initializationError", "executionError", "setUpClass", "tearDownClass");

  private final XMLStreamReader xml;
  private final Meter input;
  private final String source;
  private final CaseSink cases;

  /** Those of flaky cases too, which some tools count in a suite's totals. */
  private int failures;

  private String lastFailed = "";

  private JunitReader(Meter input, String source, CaseSink cases) throws XMLStreamException {
    XMLInputFactory parsers = XMLInputFactory.newDefaultFactory();
    parsers.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    parsers.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    parsers.setProperty("jdk.xml.cdataChunkSize", CaseList.TEXT_CHARS);
    // These would count each &lt; of a large report.
    parsers.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    parsers.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    xml = parsers.createXMLStreamReader(input);
    this.input = input;
    this.source = source;
    this.cases = cases;
  }

  /** Adds a report's cases to the list, and any fault of it under the name {@code source}. */
  public static void read(InputStream report, String source, CaseSink cases) {
    try {
      new JunitReader(new Meter(report), source, cases).readDocument();
    } catch (XMLStreamException e) {
      String why = String.valueOf(e.getMessage()).replaceAll("(?s)^.*Message: |\\.$", "");
      cases.fail(source + " is cut short or is no JUnit report: " + why);
    }
  }

  private void readDocument() throws XMLStreamException {
    if (!nextChild() || !isSuite()) {
      throw new XMLStreamException("It does not begin with <testsuites> or <testsuite>");
    }
    readSuite();
    while (xml.hasNext()) {
      var _ = next();
    }
  }

  private boolean isSuite() {
    return xml.getLocalName().equals("testsuite") || xml.getLocalName().equals("testsuites");
  }

  /** Any element may hold cases, so none is passed over. */
  private void readSuite() throws XMLStreamException {
    String suite = attribute("name");
    boolean admitsFailure = isSuite() && number("failures") + number("errors") > 0;
    int failuresBefore = failures;
    while (nextChild()) {
      switch (xml.getLocalName()) {
        case "testcase" -> add(suite, readCase());
        case "failure", "error" -> {
          Case.Builder outside = Case.newBuilder();
          readMark(outside, CaseState.CASE_STATE_FAILED);
          add(suite, outside);
        }
        default -> readSuite();
      }
    }
    if (admitsFailure && failures == failuresBefore) {
      cases.fail(source + " counts a failure, but names no failed case");
    }
  }

  /** GoogleTest gives a failure of a suite's own set-up as a case with no name. */
  private void add(String suite, Case.Builder found) {
    boolean failed = found.getState() == CaseState.CASE_STATE_FAILED;
    failures += failed || found.getFlaky() ? 1 : 0;
    if (failed && found.getName().isEmpty()) {
      cases.failSuite(suite, found.getMessage());
    } else {
      cases.add(found.getName().isEmpty() ? found.setName("(no name)") : found);
    }
  }

  private Case.Builder readCase() throws XMLStreamException {
    Case.Builder found =
        Case.newBuilder()
            .setName(
                Stream.of(attribute("classname"), attribute("name"))
                    .filter(part -> !part.isBlank())
                    .distinct()
                    .collect(Collectors.joining(".")))
            .setRunMs((int) (number("time") * 1_000 + 0.5));
    String ownName = attribute("name").strip();
    String status = Ascii.toLowerCase(attribute("status"));
    String output = "";
    while (nextChild()) {
      switch (xml.getLocalName()) {
        case "failure", "error", "rerunFailure", "rerunError" ->
            readMark(found, CaseState.CASE_STATE_FAILED);
        case "skipped" -> readMark(found, CaseState.CASE_STATE_SKIPPED);
        case "flakyFailure", "flakyError" -> readMark(found.setFlaky(true), found.getState());
        case "testcase" -> add(found.getName(), readCase());
        case "system-out" -> output = readText();
        default -> readSuite();
      }
    }
    found.setState(withStatus(found, status));
    boolean failed = found.getState() == CaseState.CASE_STATE_FAILED;
    found.setFixture(failed && isFixture(found, ownName));
    lastFailed = failed ? found.getName() : "";
    boolean saysNothing = failed && found.getDetail().isBlank();
    return saysNothing ? found.setDetail(output) : found;
  }

  /** pytest lists a module that it cannot load, and repeats a failed test for its teardown. */
  private boolean isFixture(Case.Builder found, String ownName) {
    return FIXTURES.contains(ownName)
        || found.getMessage().equals("collection failure")
        || (found.getName().equals(lastFailed)
            && found.getMessage().startsWith("failed on teardown"));
  }

  /** What the names of the cases that it serves begin with. */
  static String suiteOfFixture(String name) {
    String unnumbered = name.replaceFirst(" \\(\\d+\\)$", "");
    int dot = unnumbered.lastIndexOf('.');
    return dot > 0 && FIXTURES.contains(unnumbered.substring(dot + 1))
        ? unnumbered.substring(0, dot)
        : unnumbered;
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
    String text = readText();
    if (found.getState() != CaseState.CASE_STATE_FAILED) {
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
    return xml.next();
  }

  private String attribute(String name) {
    return Strings.nullToEmpty(xml.getAttributeValue(null, name));
  }

  /** Older Surefires group digits. What is no number counts as 0. */
  private double number(String name) {
    Double value = Doubles.tryParse(attribute(name).replace(",", "").strip());
    return value != null && value > 0 ? value : 0;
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
      bytes += count;
      return count;
    }
  }
}
