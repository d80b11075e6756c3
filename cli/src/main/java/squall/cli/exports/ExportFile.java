package squall.cli.exports;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.CharConversionException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import squall.api.Job;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.cli.exports.ExportLines.End;
import squall.cli.exports.ExportLines.Foreign;
import squall.cli.exports.ExportLines.Header;
import squall.cli.exports.ExportLines.Line;
import squall.cli.exports.ExportLines.OfJob;
import squall.cli.exports.ExportLines.OfSweep;
import squall.cli.exports.ExportLines.Other;
import squall.cli.exports.ExportLines.OtherFormat;
import squall.cli.output.Text;

/** Reads an export once, from start to end, and refuses it unless it is whole. */
public final class ExportFile {
  /** Each is laid out as 1, but has fields without which its verdicts would be misread. */
  public static final int FORMAT = 4;

  private static final int GZIP_FIRST_BYTE = 0x1f;
  private static final int BLOCKS_IN_HAND = 12;

  /** Is given the lines in their order, before the file is known to be whole. */
  public interface Visitor {
    /** Passing over a field is several times as fast as reading it. Any thread may ask. */
    default boolean wants(FieldDescriptor field) {
      return true;
    }

    default void header(Selector exported, long madeMs) {}

    /** The ID of the cluster that it came from. */
    default void cluster(String id) {}

    /** It has no field of a later level than this. 0 up to release 0.4.0. */
    default void apiLevel(int level) {}

    default void sweep(Sweep sweep) {}

    void job(Job job) throws IOException;

    /** After the last job, if no result had {@code failedAfter}. */
    default void lacksFailedAfter() {}
  }

  /** A block's lines, as far as they could be parsed. */
  private record Parsed(List<Line> lines, int lineBreaks, @Nullable IOException failure) {}

  private final Path file;
  private final Visitor visitor;
  private final JsonFactory parsers = new JsonFactory();
  private final JsonFields wanted;
  private long lineBreaks;
  private long jobs;
  private boolean begun;
  private boolean ended;
  private boolean metFailedAfter;

  private ExportFile(Path file, Visitor visitor) {
    this.file = file;
    this.visitor = visitor;
    wanted = new JsonFields(visitor::wants);
  }

  public static void read(Path file, Visitor visitor) throws IOException {
    if (Files.isDirectory(file)) {
      throw notWhole(file, "it is a folder");
    }
    ExportFile export = new ExportFile(file, visitor);
    try (var bytes = new PushbackInputStream(Files.newInputStream(file))) {
      export.readAll(new Blocks(unpacked(bytes)));
    } catch (JsonEOFException | EOFException _) {
      throw notWhole(file, "it is cut off");
    } catch (JsonProcessingException e) {
      JsonLocation place = e.getLocation();
      String where = place == null ? "" : " in line " + (export.lineBreaks + place.getLineNr());
      throw notWhole(file, "it cannot be read%s (%s)".formatted(where, e.getOriginalMessage()));
    } catch (ZipException | CharConversionException e) {
      throw notWhole(file, "it is damaged (" + e.getMessage() + ")");
    }
  }

  /** Gives only the lines before the first job, of a file that its {@link Summary} vouches for. */
  static void readHead(Path file, Visitor visitor) throws IOException {
    ExportFile export = new ExportFile(file, visitor);
    try (var bytes = new PushbackInputStream(Files.newInputStream(file));
        JsonParser json = export.parsers.createParser(unpacked(bytes))) {
      ExportLines lines = new ExportLines(json, export.wanted);
      for (Line line = lines.next();
          line != null && !(line instanceof OfJob);
          line = lines.next()) {
        export.visit(line);
      }
    }
  }

  private void readAll(Blocks blocks) throws IOException {
    Queue<CompletableFuture<Parsed>> parsing = new ArrayDeque<>();
    for (byte[] block = blocks.next(); block.length > 0; block = blocks.next()) {
      parsing.add(CompletableFuture.completedFuture(block).thenApplyAsync(this::parse));
      if (parsing.size() == BLOCKS_IN_HAND) {
        visit(parsing.remove().join());
      }
    }
    while (!parsing.isEmpty()) {
      visit(parsing.remove().join());
    }
    try (JsonParser json = parsers.createParser(blocks.rest())) {
      ExportLines rest = new ExportLines(json, wanted);
      for (Line line = rest.next(); line != null; line = rest.next()) {
        visit(line);
      }
    }
    if (!ended) {
      throw outOfPlace();
    }
    if (!metFailedAfter) {
      visitor.lacksFailedAfter();
    }
  }

  private Parsed parse(byte[] block) {
    List<Line> lines = new ArrayList<>();
    try (JsonParser json = parsers.createParser(block, 0, BlankFields.cutFrom(block))) {
      ExportLines all = new ExportLines(json, wanted);
      for (Line line = all.next(); line != null; line = all.next()) {
        lines.add(line);
      }
      return new Parsed(lines, json.currentLocation().getLineNr() - 1, null);
    } catch (IOException e) {
      return new Parsed(lines, 0, e);
    }
  }

  private void visit(Parsed block) throws IOException {
    for (Line line : block.lines) {
      visit(line);
    }
    if (block.failure != null) {
      throw block.failure;
    }
    lineBreaks += block.lineBreaks;
  }

  private void visit(Line line) throws IOException {
    if (ended || !(begun || line instanceof Header || line instanceof OtherFormat)) {
      throw outOfPlace();
    }
    switch (line) {
      case Header header -> begin(header);
      case OfSweep(Sweep sweep) -> visitor.sweep(sweep);
      case OfJob one -> {
        jobs++;
        metFailedAfter |= one.metFailedAfter();
        visitor.job(one.job());
      }
      case End end -> end(end.jobs());
      case Other _ -> {}
      case OtherFormat(int format) ->
          throw CliException.usage(
              "%s is an export of format %d, but this version reads up to format %d. Use a later"
                  + " Squall.",
              file, format, FORMAT);
      case Foreign _ -> throw outOfPlace();
    }
  }

  private void begin(Header header) {
    if (begun) {
      throw outOfPlace();
    }
    begun = true;
    Optional.ofNullable(header.cluster()).ifPresent(visitor::cluster);
    visitor.apiLevel(header.apiLevel());
    visitor.header(header.exported(), header.madeMs());
  }

  private void end(@Nullable Long written) {
    if (written != null && written != jobs) {
      throw notWhole(
          file, "%s were written, and it has %d".formatted(Text.count(written, "job"), jobs));
    }
    ended = true;
  }

  private CliException outOfPlace() {
    return notWhole(
        file,
        ended
            ? "it goes on after its \"end\" line"
            : begun
                ? "it stops before its \"end\" line"
                : "it does not begin with an \"export\" line");
  }

  private static InputStream unpacked(PushbackInputStream bytes) throws IOException {
    int first = bytes.read();
    if (first >= 0) {
      bytes.unread(first);
    }
    return first == GZIP_FIRST_BYTE ? new GZIPInputStream(bytes, 64 << 10) : bytes;
  }

  static CliException notWhole(Path file, String why) {
    return CliException.usage(
        "%s is not a whole export: %s. Write one with: squall export SWEEP --out FILE",
        file, Text.line(Text.clip(why, 200)));
  }
}
