package squall.worker.process.outputs;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.protobuf.ByteString;
import com.google.protobuf.Struct;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import squall.api.Limits;
import squall.api.ResultData;
import squall.worker.Json;
import squall.worker.linux.Descriptor;
import squall.worker.process.JobFile;
import squall.worker.process.JobSite;
import squall.worker.process.health.Conditions;

/** The JSON object that one attempt leaves in SQUALL_RESULT. Lives on the event loop. */
public final class ResultFile {
  private static final long RETRY_MS = 200;
  private static final long PATIENCE_MS = 30_000;

  private final JobSite site;
  private final Conditions conditions;
  private Struct data = Struct.getDefaultInstance();

  /** Why the file could not be stored at the last look, or "". */
  private String fault = "";

  private String faultNoted = "";
  private boolean unavailable;

  public ResultFile(JobSite site, Conditions conditions) {
    this.site = site;
    this.conditions = conditions;
  }

  /** The last that could be stored, so a finally script that spoils the file loses only its own. */
  public Struct data() {
    return data;
  }

  public boolean isLost() {
    return !fault.isEmpty();
  }

  /** Whether it is lost by the machine's doing. */
  public boolean isUnavailable() {
    return unavailable;
  }

  /** Looks until the machine can open the file, and says in the output what is wrong with it. */
  public void read(Runnable then) {
    read(PATIENCE_MS, then);
  }

  private void read(long leftMs, Runnable then) {
    look();
    if (unavailable && leftMs > 0) {
      site.context.loop().schedule(RETRY_MS, () -> read(leftMs - RETRY_MS, then));
      return;
    }
    if (isLost() && !fault.equals(faultNoted)) {
      faultNoted = fault;
      site.output.note("SQUALL_RESULT was not stored: " + fault + ".");
    }
    then.run();
  }

  public void look() {
    fault = "";
    unavailable = false;
    Path path = site.folder.result();
    try {
      if (Files.exists(path, NOFOLLOW_LINKS)) {
        take(
            JobFile.read(path, Limits.RESULT_DATA_BYTES, site.context.supervisor().chunk)
                .orElseThrow(() -> new IOException("a process still has it open for writing")));
      }
    } catch (IOException e) {
      fault = String.valueOf(e.getMessage());
      unavailable = e instanceof Descriptor.Unavailable;
    }
  }

  private void take(ByteString text) throws IOException {
    requireSmall(text.size());
    if (!text.isEmpty()) {
      Struct parsed = Json.parseObject(text.toByteArray(), site.output.secrets()::mask);
      requireSmall(ResultData.size(parsed));
      data = parsed;
    } else if (conditions.shortage() != null) {
      throw new IOException("it was left empty while the machine was in trouble");
    }
  }

  private static void requireSmall(int bytes) throws IOException {
    if (bytes > Limits.RESULT_DATA_BYTES) {
      throw new IOException("it takes more than " + (Limits.RESULT_DATA_BYTES >> 10) + " KiB");
    }
  }
}
