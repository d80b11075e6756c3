package squall.worker.process;

import com.google.protobuf.ByteString;
import com.google.protobuf.Struct;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import squall.api.Limits;
import squall.api.ResultData;
import squall.worker.Json;
import squall.worker.linux.Descriptor;

/** Reads the JSON object that a job left in SQUALL_RESULT. */
final class ResultFile {
  private ResultFile() {}

  /** A file that cannot be stored is reported in the output, and changes no verdict. */
  static Struct read(Path path, Secrets secrets, Output output, byte[] chunk)
      throws Descriptor.Unavailable {
    if (!Files.exists(path)) {
      return Struct.getDefaultInstance();
    }
    try {
      ByteString text =
          JobFile.read(path, Limits.RESULT_DATA_BYTES, chunk).orElse(ByteString.EMPTY);
      requireSmall(text.size());
      Struct data =
          text.isEmpty()
              ? Struct.getDefaultInstance()
              : Json.parseObject(text.toByteArray(), secrets::mask);
      requireSmall(ResultData.size(data));
      return data;
    } catch (Descriptor.Unavailable e) {
      throw e;
    } catch (IOException e) {
      output.note("SQUALL_RESULT was not stored: " + e.getMessage() + ".");
      return Struct.getDefaultInstance();
    }
  }

  private static void requireSmall(int bytes) throws IOException {
    if (bytes > Limits.RESULT_DATA_BYTES) {
      throw new IOException("it takes more than " + (Limits.RESULT_DATA_BYTES >> 10) + " KiB");
    }
  }
}
